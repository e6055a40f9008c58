# A restore of a staged VM discards its guest's table

**Found by** an independent tester, a model.

**Symptom.** The backup had a migration that was later decided. If the target got its session first, it discarded the guest's table, or passed a loss to the source.

**Cause.** The restored staging has no source, so it got a new table with a loss, which the target handed to the recovered source.

**Fix.** Such a staging leaves the table as it is, until a decision or a reconciliation. A source that has not released its VM ignores the target's copy.

**Rejected.** Giving the table to the staging: that outdates its TCP entries, and the recovery of the source drops it.

**Tests.** `restore_of_a_staged_vm_keeps_the_table_of_the_host_that_has_its_guest`. Case: `restore_during_migration_drops_connections`.

**Cost.** None.
