# A wait for a skipped staging does not record its idempotency key

- **Found by** an independent tester of the fixes, a model. It is a regression of the [repeatable staging](bug-power-loss-blocks-repeated-migration.md).
- **Symptom.** A staging that names its skipped epoch gets 200. After the cutover, a repeat with the same key gets a final 409 `already-placed`.
- **Cause.** `prepare_migration` answers from a read, so the key is neither looked up nor stored.
- **Fix.** The request is an ordinary write of the appended command `RepeatStaging`, which changes nothing and has the open staging's outcome. So the log keeps its key, and checks `If-Match` and `Epochwall-After`.
- **Test.** cli `a_repeat_of_a_skipped_staging_keeps_its_result_after_the_cutover`. **Case.** `skipped_staging_forgets_idempotency_key`.
- **Cost.** One log entry for each such request, and a new command at feature level 3.
