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

## A target that reaches no relay

- **Symptom.** It renewed its lease and ran the VM, but the recovery revoked it after one lease without its report.
- **Fix.** If the last report of either host showed the release, the recovery waits until the target reports or stops renewing. The leader logs that release once the source has lost its session, so an election keeps it.
- **Tests.** `recovery_of_a_source_spares_a_running_target_that_reaches_no_relay`, `reported_release_spares_an_isolated_target_across_an_election_until_it_dies`. Both are simulations.
- **Cost.** A new command and snapshot record, used only after such a restart.
- **Still open.** A release that no leader saw, as in a store outage: `recovery_spares_an_isolated_target_after_an_unreported_release`. Always waiting would take the network from a VM that was never released.
  The source's new session would have to report the release, and its table's label forgets it once the handoff is confirmed.
