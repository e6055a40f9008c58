# A migration whose source had restarted was taken for decided

- **Found by** the independent migration, leases and leads testers, all models.
- **Symptom.** `--roll-back` recorded no abort, `host remove` accepted the target, and an evacuation missed the arriving VM. A later cutover then moved the gate.
- **Cause.** Each looked for a staged grant, which the recovery of the source revokes without deciding.
- **Fix.** "Undecided" means that the migration has no result: in the index and the filter `migrating`, in the new field `current_migration`, and at level 3 in the log, which also refuses a decision for a removed host.
- **Tests.** `target_of_a_recovered_migration_is_not_removed`, `host_that_was_removed_at_level_2_gets_no_cutover`, `undecided_migration_refuses_placements_and_preparations`.
- **Cases.** `rollback_records_no_abort`, `cutover_to_removed_host`, `evacuation_misses_recovered_migration`.
- **Cost.** A recovered migration must be decided before the next one is prepared.
