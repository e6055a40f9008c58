# A change of tenant during a staging lost the new tenant's counters

**Found by** an independent tester of the fixes to writes, a model.

**Symptom.** The cutover discarded the counters and drops that the source had collected for the new tenant. The fix for leaked counters had caused this.

**Cause.** A target that had seen a change of tenant refused all inherited figures.

**Fix.** It takes them if the handoff's version shows that the source had the change too.

**Tests.** `figures_are_inherited_only_from_a_host_that_had_the_change_of_tenant`. Case: `tenant_change_during_staging_loses_counters`.

**Cost.** It passed on the previous tenant's figures from a source of release 0.2, until [a later fix](bug-previous-source-leaks-traffic.md).
