# A cutover to a partitioned target left both copies paused

- **Found by** the independent clients tester, a model.
- **Symptom.** The target's agent was cut off within a lease of the copy's end. The driver cut over, the gate never opened, and neither a repeat nor `--roll-back` helped.
- **Cause.** A lease outlasts the fault, so no check before the cutover is conclusive. After it, nothing proved that the target had never run.
- **Fix.** Unless the source has confirmed `quit`, the target is tagged `resuming` before `cont`. So a loaded target that is still tagged `target` has never run. If its gate is not open and the source's agent has a lease, the rollback tags it `discarded`, tags the source `reverting`, reverts the cutover, quits the target and resumes the source. `--roll-back` continues from either tag.
- **Tests.** `cutover_to_a_partitioned_target_is_reverted`, `interrupted_revert_leaves_one_running_copy_after_the_partition`, `cutover_is_not_reverted_after_the_target_has_run_and_was_paused`.
- **Case.** `cutover_to_partitioned_target`.
- **Cost.** One more QMP command when the source does not confirm `quit`. The guest is still paused for the cutover's `--timeout-ms`, because a cutover from a dead source agent needs a lease.
- **Rejected.** Quitting the target first: a failed revert would then leave no proof, and no copy that may be resumed.

An independent tester of this fix, a model, found three regressions. The revert quit the target although the source had died meanwhile (`revert_quits_only_copy`); it now reads the source again first. By reading, an abort had the
same order, and got the same check, which no test covers. With `--timeout-ms` below the lease, it reverted to a source that was cut off (`revert_to_partitioned_source`); a pending target with a lease now counts as healthy. Only those cases cover the two repairs.
The third is not repaired: the driver of the unreleased build 895b4a73 writes no tag before it resumes a target, so after several faults this driver can take that target for one that never ran. Release 0.2 writes no tags. It has no case here, because it needs that build.
