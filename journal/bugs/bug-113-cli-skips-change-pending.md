# The CLI said that a rule does not exist while a host forwarded under it

- **Found by** the independent API tester, a model.
- **Symptom.** A repeated `policy patch --remove` got 422 at once, although the first removal was not enforced.
- **Cause.** The CLI sends `wait=false` and waits for the revision afterwards. The API then skipped its wait, and a refusal has no
  revision.
- **Fix.** Such a refusal always waits for the current version, also when it is repeated from the log.
- **Tests.** `repeat_without_a_key_waits_for_the_hosts`. Case: `cli_patch_skips_change_pending`.
- **Cost.** An invalid patch with `wait=false` can take up to a lease, or get 409 `change-pending`.
