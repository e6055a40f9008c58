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

## A release that no leader saw

- **Symptom.** The same, if the release and the source's restart fell into a store outage.
- **Fix.** The rule is reversed, and replaces the one above. The recovery waits for a target that renews, unless the source's new session reports that it has not released the VM. The source knows that from its table's label,
  which is now written before the handoff leaves. A source that has lost its label, as in a reboot, reports nothing. The leader no longer proposes `RecordRelease`.
- **Tests.** `recovery_spares_an_isolated_target_after_an_unreported_release` (a crash, a stop and a power loss), `source_that_has_not_released_is_recovered_although_its_isolated_target_renews`. Both are simulations.
- **Cost.** If the source has no label or runs release 0.2, and the target renews but reaches no relay, an unreleased VM has no gate until the migration is aborted or the target answers or stops.
  The same holds for a dead target whose witnesses the leader does not reach. The gap of a handoff includes one write of a label.
