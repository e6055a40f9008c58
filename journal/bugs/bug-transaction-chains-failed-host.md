# A transaction made one policy wait for the failed host of another

- **Found by** an independent tester, a model.
- **Symptom.** A revocation waited for 9 s for a paused host that lacked its policy.
- **Cause.** The transaction held the shared lock of one policy while it waited for that of another. A large write of the first then waited for the transaction, and later writes for the large one.
- **Fix.** The transaction releases every lock before it waits, and tries the others again once it has that one.
- **Tests.** `transaction_holds_no_lock_while_it_waits_for_another`
- **Cases.** `transaction_chains_failed_host_to_other_policy`
- **Cost.** Alternating large writes of two of its policies can delay a transaction until its timeout.
