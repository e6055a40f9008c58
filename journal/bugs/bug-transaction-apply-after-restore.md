# `transaction apply` could not send source revisions after a restore

- **Found by** an independent tester, a model.
- **Symptom.** Each such file got `history-mismatch`, for good.
- **Cause.** The command never sent `if_history`.
- **Fix.** It sends the present history if the file has a source revision, as the other commands do.
- **Tests.** The restore test of `source_revisions.rs`.
- **Cases.** `transaction_apply_fails_after_restore`.
- **Cost.** One read.
