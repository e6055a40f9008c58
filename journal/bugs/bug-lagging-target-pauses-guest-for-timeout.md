# A target without one rule change paused the guest for 30 s

- **Found by** the independent clients tester, a model.
- **Symptom.** The guest was paused for the whole `--timeout-ms`. The command then aborted the migration, and exited with 6.
- **Cause.** The leader holds a cutover until the target confirms the rules, and the driver gave it the command's timeout. Its 504 has the state `unknown`, which the rollback passed on.
- **Fix.** The driver first proposes the cutover with a timeout of 5 s, and rolls back if the leader names the target's rules as the cause. Any other failure still gets the full timeout. After a rollback, no state of the cutover is reported.
- **Tests.** `lagging_target_causes_a_rollback_before_the_timeout_of_the_cutover`. Only the case checks the leader's answer and the exit code.
- **Case.** `lagging_target_pauses_guest_for_timeout`.
- **Cost.** One more store request after a failed or slow handoff. A target that is over 5 s behind causes a rollback. The case pauses the guest for 5.5 s.
- **Rejected.** Comparing the two agents' versions: a staged gate reports none.
