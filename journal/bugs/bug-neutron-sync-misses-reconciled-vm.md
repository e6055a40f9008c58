# The comparison missed what `cluster reconcile` had written

- **Found by** an independent tester, a model.
- **Symptom.** After a restore of the store and of Neutron's database, a VM had a group that Neutron did not show, or existed without a port. The sync printed that nothing differed, and the access stayed for good.
- **Cause.** Reconciliation changes a VM and keeps its `source_revision`, and creates one without any. The comparison read only that value.
- **Fix.** It also compares the content of each VM, policy and set. A VM with a port's form of id, and with only the driver's policies, is the driver's even without a `source_revision`.
- **Rejected.** Deleting every VM whose id is a UUID: other orchestrators use such ids too. So a reconciled VM that has no policy stays; no security group allows it anything or has it as a member.
- **Tests.** `test_content_is_compared_whatever_the_journal_says`.
- **Case.** `sync_misses_reconciled_vm`, also with `--created`.
- **Cost.** A comparison reads each policy and set from the store.
