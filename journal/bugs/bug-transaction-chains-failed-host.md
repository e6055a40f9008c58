# A transaction made one policy wait for the failed host of another

- **Found by** an independent tester, a model.
- **Symptom.** A revocation waited for 9 s for a paused host that lacked its policy.
- **Cause.** The transaction held the shared lock of one policy while it waited for that of another. A large write of the first then waited for the transaction, and later writes for the large one.
- **Fix.** The transaction releases every lock once it has waited for 250 ms, awaits that one alone, and begins again with twice the timeout.
- **Rejected.** Never holding a lock during a wait. Another independent tester, a model, showed that continuous large writes of two sets then starve the transaction.
- **Tests.** `transaction_holds_no_lock_during_a_long_wait_for_another`, `continuous_large_writes_do_not_starve_a_transaction`
- **Cases.** `transaction_chains_failed_host_to_other_policy`, `large_writes_starve_transaction`
- **Cost.** Another policy's writes can wait for one round's timeout.
