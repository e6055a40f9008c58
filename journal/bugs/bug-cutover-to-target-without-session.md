# A cutover did not wait for a target whose agent was stopped

- **Found by** an independent tester, a model, by reading. A developer reproduced it.
- **Symptom.** The cutover got 504, but was committed. No host forwarded, and the migration could not be aborted.
- **Cause.** The [wait for the target's rules](bug-088-api-cutover-closes-both-gates.md) exempted a target without a session.
- **Fix.** Such a target lags once the VM's rules have changed after its staging, as a crashed one does.
- **Tried and failed.** Holding every cutover to a stopped target broke `cutover_to_a_stopped_target_delivers_*`, whose cutover is legitimate: the VM may already run there.
- **Tests.** `target_without_a_session_lags_once_the_rules_change`. Case: `cutover_to_target_without_session`.
- **Cost.** A cutover that times out on a stopped target with outdated rules must be repeated, even with `wait=false`. Before, it took effect when the agent returned.
