# A migration that is repeated after a restore replaces the running guest's table

**Found by** an independent tester, a model.

**Symptom.** A restore lost a cutover, and the orchestrator repeated the migration. The target discarded the running guest's table for the dead source's, and a revoked UDP flow resumed.

**Cause.** A staged grant never took an orphaned table, and recorded no loss for the one that it discarded.

**Fix.** A table that had the right to forward at a restore passes to a staging, and the source's is merged into it. An abort keeps it for 16 minutes. If the staging is of another VM with that id, it has a loss.

**Rejected.** A loss alone: it drops DNS although both tables exist.

**Tests.** `migration_that_is_repeated_after_a_restore_keeps_the_running_guests_table`, `staging_that_replaces_the_table_of_a_guest_which_a_restore_has_lost_has_a_gap`. Case: `repeated_migration_installs_stale_table`.

**Cost.** The kept TCP entries are outdated, because the source may have run the guest. So the repeat cuts those whose reverse the rules deny; a reconciliation keeps them.
