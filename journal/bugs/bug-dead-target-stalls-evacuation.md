# One dead target stalled the moves to all healthy ones

- **Found by** an independent tester, a model.
- **Symptom.** Each VM that was planned for it held one of the concurrent migrations for 30 s.
- **Cause.** The targets were fixed in the plan.
- **Fix.** A move reads its target when it starts, and takes the least loaded other one if that host is no longer reachable or is cordoned.
- **Rejected.** Refusing such a staging in the store would change the log's results, and an orchestrator may stage on a host that is restarting.
- **Tests.** `evacuation_replaces_a_target_that_has_failed_since_its_plan`.
- **Cases.** `dead_target_stalls_evacuation`.
- **Cost.** One more read for each VM. The stagings that start before the store knows of the failure still wait for one timeout.
