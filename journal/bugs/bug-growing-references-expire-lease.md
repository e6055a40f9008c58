# Gates that gained their sets were all built in one event

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** A policy of 300 VMs that alternated between 10 and 4,000 sets dropped another tenant's traffic for up to 8.6 s of 25.
- **Cause.** Whether a gate [takes turns](bug-reference-edits-of-many-vms.md) depended on the dependencies of its previous version.
- **Fix.** It depends on the greater of that and an upper bound for the next version, which is the sum of its policies' references.
- **Tests.** `work_of_a_policy_that_gains_its_sets_in_one_event_does_not_grow_with_the_vms`. Case: `growing_references_expire_host_lease`.
- **Cost.** A VM whose policies name the same sets takes turns sooner.
- **Later.** [Staged migrations took no turns](bug-edits-of-staged-vms-expire-lease.md).
