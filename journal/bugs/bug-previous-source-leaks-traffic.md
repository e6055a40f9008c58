# A source of release 0.2 passed on a former tenant's counters

**Found by** an independent tester of the fixes to late tables, a model.

**Symptom.** A VM changed its tenant on an agent of release 0.2, and moved. The new tenant read the former one's counters.

**Cause.** The target assumed that a source with the change had restarted its figures, which release 0.2 never does.

**Fix.** A source opens each link with a notice, which release 0.2 does not send and merges without effect. A target inherits figures only over a link that had one.

**Tests.** `figures_are_inherited_only_from_a_host_that_had_the_change_of_tenant`. Case: `previous_source_leaks_traffic_after_tenant_change`, also with `--before-staging`.

**Cost.** One more small message for each link. Counters and drops start again after any migration from an agent of release 0.2.
