# A repeated `rollback` restored the mistake

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** `policy rollback` exited with 6. The tutorial says to repeat the command, and that rolled the rollback back, with
  exit code 0.
- **Cause.** Each run takes the previous version anew, and has its own idempotency key.
- **Fix.** Without `--to`, the command refuses if the current content equals that before the previous version, or if the history
  no longer tells. It names both `cluster wait` and `--to`. The same holds for `address-set rollback`.
- **Rejected.** Treating the repeat as done, with exit code 0: a user who has removed a new rule by mistake would be told that it
  is back.
- **Tests.** `repeated_rollback_does_not_restore_the_mistake`. Case: `repeated_rollback_restores_mistake`, also with
  `--address-set`.
- **Cost.** One more read of a version. Undoing a manual revert needs `--to`. If someone else writes between the two runs, the
  repeat undoes that write: only `--to` is exact.

**Still open.** The case `repeated_rollback_undoes_other_write` shows what remains, as an expected failure.
