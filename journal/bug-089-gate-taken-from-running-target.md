# A recovery, a hook's failure or `--cold` took the gate from the target that ran the VM

- **Found by** the independent fencing and migration testers, all models.
- **Symptom.** A VM that had been handed off lost its network.
- **Cause.** The recovery took the ages of any witness that the leader reached for the target's silence. A failed hook always aborted. A cold placement decided the migration.
- **Fix.** Ages count only if every majority of every set has a member that reports them. After a hook's failure the leader asks the source itself, and aborts only
  if it still forwards; the source's last report would not do, because it can be older than the release. A hook that was killed, or that has timed out (there was no timeout), aborts nothing.
  `--cold` and the log leave a VM with an undecided migration alone.
- **Tests.** `recovery_waits_for_a_target_whose_witnesses_the_leader_does_not_reach`, `failed_hook_aborts_nothing_after_the_release`, `hook_that_times_out_leaves_its_migration_undecided`, `cold_evacuation_leaves_an_undecided_migration`.
- **Cases.** `recovery_revokes_running_target`, `hook_abort_closes_running_target`, `cold_evacuation_revokes_handoff`.
- **Cost.** More failures leave a migration for the operator to decide. Without the witnesses, a recovery waits one lease for a dead target.
