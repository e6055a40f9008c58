# A wait for a skipped staging does not record its idempotency key

- **Found by** an independent tester of the fixes, a model. It is a regression of the [repeatable staging](bug-power-loss-blocks-repeated-migration.md).
- **Symptom.** A staging that names its skipped epoch gets 200. After the cutover, a repeat with the same key gets a final 409 `already-placed`.
- **Cause.** `prepare_migration` answers from a read, so the key is neither looked up nor stored.
- **Status.** Open; no fix was attempted. Storing the key needs a log entry.
- **Case.** `skipped_staging_forgets_idempotency_key`, expected to fail.
