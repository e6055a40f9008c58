# A rolled-back migration could never be aborted

- **Found by** an independent tester, a model.
- **Symptom.** The source lost its session during a staged migration, or the store was restored to one. After Nova's rollback, every update of the port got 503.
- **Cause.** The driver always aborted with `unless_released`, which the store refuses once the source has a new session.
- **Fix.** It omits that condition for a recovered migration: the staged epoch is revoked, and the gate is already open on the source.
- **Rejected.** Omitting it always: after a release, the guest may run on the target.
- **Tests.** `test_rollback_aborts_a_migration_whose_source_has_a_new_session`; `test_released_migration_is_not_aborted` still passes.
- **Case.** `rolled_back_migration_stays_staged`, also with `--restore`.
- **Cost.** None.
