# A target that has rebooted since the staging has no gap

**Found by** an independent tester, a model.

**Symptom.** The guest arrived after the reboot, with the staged epoch. Its table was empty and complete, the source's was refused, and a revoked UDP flow resumed.

**Cause.** Every epoch from before the reboot counted as a guest that had died with the host. A staged epoch is older than its guest's arrival.

**Fix.** The view says since which revision the guest has been on the host, and from which host it came. The target then has a late gap, which the source's table ends.

**Rejected.** Refusing such a cutover: the guest may already run there.

**Tests.** `target_that_has_rebooted_since_the_staging_gets_the_table_of_its_source`. Case: `cutover_to_rebooted_target_has_no_gap`.

**Cost.** A field in the view of a migrated VM. Behind a store or relay of an earlier release, a migrated VM has a loss after a reboot.
