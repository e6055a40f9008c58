# A former tenant's policy stayed on a NIC after a reassignment

- **Found by** an independent tester, a model.
- **Symptom.** After a change of tenant through `/nics`, the former tenant's token opened a port of the new tenant's VM.
- **Cause.** That edit passed the stored lists on as if the request had given them, and `policy_lists: per-nic` copied the old shared list. Both skipped the one check, which applied only to omitted lists of a write with `policies`. A `PATCH` of only `tenant` kept the primary list too.
- **Fix.** From feature level 5, every list that a change of tenant does not give becomes empty if it has a policy of the former tenant. That covers each route, bulk loads and batches.
- **Rejected.** Refusing the write would fail each orchestrator that sets the tenant first. Removing only the former tenant's policies could allow what they had denied.
- **Tests.** `new_tenant_inherits_no_list_with_a_policy_of_the_former_one`, which also checks that level 4 replays as before.
- **Cases.** `nic_patch_keeps_former_tenant_policy`, also with `--shared`.
- **Cost.** A reassignment in two writes drops the VM's traffic between them. A list that the request gives is the caller's decision, and stays.
