# A transaction ignored the `if_match` of a deletion that another client had just made

- **Found by** an independent tester, a model.
- **Symptom.** It got 200 instead of 412, and its other writes replaced an acknowledged revocation.
- **Cause.** A deletion that is not yet enforced counted as a repeat before its condition was compared.
- **Fix.** From feature level 5 the condition comes first. A single `DELETE` still counts as a repeat, since nothing else depends on its condition.
- **Tests.** `condition_of_a_deletion_holds_while_an_earlier_deletion_is_pending`.
- **Cases.** `transaction_ignores_if_match_of_deleted_set`, also with `--paused-host`.
- **Cost.** Repeating such a transaction under a new key gets 412, like any other conditional write.
