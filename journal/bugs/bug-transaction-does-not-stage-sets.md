# A transaction did not stage the large sets that it named

- **Found by** an independent tester, a model.
- **Symptom.** Another change of the VM waited for 7 s for the fetch of a set with 1,000,000 addresses.
- **Cause.** `plan_attachment_staging` had no case for a transaction.
- **Fix.** Each of its writes is staged as it is by itself.
- **Tests.** The case.
- **Cases.** `transaction_does_not_stage_large_set`, which CI runs.
- **Cost.** The transaction waits for the hosts' fetches before its commit, as a single write does.
