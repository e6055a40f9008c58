# A transaction did not stage the large sets that it named

- **Found by** an independent tester, a model.
- **Symptom.** Another change of the VM waited for 7 s for the fetch of a set with 1,000,000 addresses.
- **Cause.** `plan_attachment_staging` had no case for a transaction.
- **Fix.** Its writes are staged at once, before it takes its locks.
- **Rejected.** Staging each write in turn, within the commit. Another independent tester, a model, showed that 63 writes then waited 16 s for one dead host, under the locks of every policy.
- **Tests.** The cases.
- **Cases.** `transaction_does_not_stage_large_set`, which CI runs, and `transaction_staging_multiplies_host_timeout`, also with `--dead`.
- **Cost.** The transaction waits for the hosts' fetches before its commit, as a single write does, and logs one entry for each staged write.
