# After a recovery and a cutover, no repeat of `vm migrate` resumed the VM

- **Found by** the independent clients tester, a model.
- **Symptom.** Each repeat got 409 `not-staged`, and the only current copy stayed paused.
- **Cause.** A cutover after a recovery issues a new epoch, and the driver repeated the cutover with that one.
- **Fix.** The driver names a migration only by its staged epoch, from `current_migration`, and reports the epoch that the cutover opened.
- **Tests.** `current_migration_keeps_its_staged_epoch_after_a_recovery_and_a_cutover`.
- **Cases.** `repeated_migration_uses_wrong_epoch`.
- **Cost.** None.
