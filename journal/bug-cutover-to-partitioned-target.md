# A cutover to a partitioned target left both copies paused

- **Found by** the independent clients tester, a model.
- **Symptom.** The target's agent was cut off within a lease of the copy's end. The driver cut over, the gate never opened, and neither a repeat nor `--roll-back` helped.
- **Cause.** A lease outlasts the fault, so no check before the cutover is conclusive. After it, nothing proved that the target had never run.
- **Fix.** Unless the source has confirmed `quit`, the target is tagged `resuming` before `cont`. So a loaded target that is still tagged `target` has never run. If its gate is not open and the source's agent has a lease, the rollback tags it `discarded`, tags the source `reverting`, reverts the cutover, quits the target and resumes the source. `--roll-back` continues from either tag.
- **Tests.** `cutover_to_a_partitioned_target_is_reverted`, `interrupted_revert_leaves_one_running_copy_after_the_partition`, `cutover_is_not_reverted_after_the_target_has_run_and_was_paused`.
- **Case.** `cutover_to_partitioned_target`.
- **Cost.** One more QMP command when the source does not confirm `quit`. The guest is still paused for the cutover's `--timeout-ms`, because a cutover from a dead source agent needs a lease.
- **Rejected.** Quitting the target first: a failed revert would then leave no proof, and no copy that may be resumed.
