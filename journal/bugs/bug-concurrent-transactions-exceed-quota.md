# Concurrent transactions exceeded the write quota

- **Found by** an independent tester, a model.
- **Symptom.** 1,280 changes were committed in half a second under a quota of 20, and the tenant's next write was refused for a minute.
- **Cause.** A request is admitted as one change before its body is read. The others were charged without a check.
- **Fix.** The further changes are refused with 429 if the burst is already exceeded, so at most one transaction exceeds it.
- **Tests.** `only_one_of_several_admitted_transactions_exceeds_the_burst`
- **Cases.** `concurrent_transactions_exceed_write_quota`
- **Cost.** A refused transaction has used one change of the quota.
