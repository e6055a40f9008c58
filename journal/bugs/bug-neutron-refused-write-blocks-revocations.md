# Input that the store refused blocked every revocation in its group

- **Found by** an independent tester, a model.
- **Symptom.** Two rules beyond the quota, or with `::192.0.2.7/128`, were stored with 503. Every deletion of a rule in that group then got 503. A gateway in that notation blocked its subnet's ports, and a stored invalid project id made the sync fail for good.
- **Cause.** The store refused after Neutron's commit, and a revocation wrote the whole resource.
- **Fix.** The driver checks the quota and the store's notations before the commit, and omits such a gateway and such a project. If the store still refuses a write, the driver writes the stored content less what Neutron lacks, which no quota refuses.
- **Rejected.** Refusing every addition while the quota is unknown: the manual promises that an outage only delays it.
- **Tests.** `test_quota_is_checked_before_the_commit`, `test_revocation_succeeds_while_the_rest_is_refused`, `test_driver_and_store_refuse_the_same_notations`, `test_inexpressible_gateway_blocks_no_port`, `test_stored_invalid_project_id_does_not_fail_the_sync`.
- **Case.** `refused_write_blocks_revocations`, also with `--notation` and `--uppercase`.
- **Cost.** A request that adds rules, addresses or groups reads the quota inside its transaction. During an outage that holds its locks for up to 3 s.
