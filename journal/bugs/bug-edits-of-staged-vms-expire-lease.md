# Edits dropped other tenants' traffic while hundreds of VMs were staged

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Edits of a policy with 4,000 sets, with 300 of its VMs staged, made the host lose its lease.
- **Cause.** Only a VM with a single grant [took turns](bug-reference-edits-of-many-vms.md), so one event rebuilt every staged VM, on the source and on the target.
- **Fix.** Any VM takes turns, unless its open gate is released, a handoff from or to it is unconfirmed, or a takeover has yet to reopen it. That includes edits of staged VMs themselves.
  A gate that closes for a floor keeps its earlier versions, which a late table needs.
- **Tests.** `work_of_a_*_does_not_grow_with_the_migrations`, `release_closes_a_deferred_gate_*`, `handoff_opens_a_deferred_gate_*`, `target_defers_its_staged_vms_after_a_takeover`.
  Case: `growing_references_expire_host_lease --migrating 300`.
  6,000 random seeds passed with every VM deferred: 2,000 each with a turn in every event, every 4th and every 16th.
- **Cost.** The target's version can trail the source's by a round of [its tenant's turns](bug-busy-target-refuses-release.md). A release is refused meanwhile, as for any target that is behind.
- **Remainder.** A VM with over 64 dependencies gets one version for all changes since its last turn, as it did for all changes of one update. Keeping the versions in between costs the work that the turns avoid,
  so a late table has [a summary of them](bug-target-misses-rule-version.md).
