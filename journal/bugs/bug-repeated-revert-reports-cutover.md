# After a reverted cutover, repeats said that the cutover stood

- **Found by** the independent tester of the recovery and migration fixes, a model.
- **Symptom.** Under a new key, the revert got 409 "already ended with a cutover", and the cutover with `wait=false` got 202 and then `enforced`.
- **Cause.** The migration's result stays a cutover, and only a waiting request examined the present gate.
- **Fix.** A revert whose VM is back on the source returns that placement. A decision with a new key gets 409 `superseded` for a revoked epoch even with `wait=false`.
- **Tests.** `cutover_is_reverted_to_a_cordoned_source_*`, cli `mistaken_cutover_is_reverted_*`. Case: `repeated_revert_reports_cutover`.
- **Cost.** None.
