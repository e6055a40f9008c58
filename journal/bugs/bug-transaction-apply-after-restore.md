# `transaction apply` could not send source revisions after a restore

- **Found by** an independent tester, a model.
- **Symptom.** Each such file got `history-mismatch`, for good.
- **Cause.** The command never sent `if_history`.
- **Fix.** `--if-history` gives it.
- **Rejected.** Sending the present history, which was the first fix. An independent tester, a model, showed that a file from before the restore then undid a revocation (`late_transaction_reinstates_rule_after_restore`).
  `--source-revision` of the other commands still does that, so their caller must compute the value after a restore.
- **Tests.** The restore test of `source_revisions.rs`.
- **Cases.** `transaction_apply_fails_after_restore`.
- **Cost.** None.
