# After a restore, a superseded placement was reported as enforced

- **Found by** the independent tester of the recovery and migration fixes, a model.
- **Symptom.** Its repeat with `wait=false` got 202 with the restore's revision, which `/v1/changes` confirmed.
- **Cause.** Only the waiting path knew that the outcome was unknown.
- **Fix.** A placement, staging, cutover or abort from before a restore takes that path even with `wait=false`, and gets 409 `outcome-unknown`.
- **Tests.** cli `repeat_of_a_successful_cutover_is_not_superseded_by_a_restore`. Case: `repeat_after_restore_confirms_superseded`.
- **Cost.** Such a repeat of a successful placement is unknown too.
