# Concurrent `quota set` commands lost an update

- **Found by** the independent API tester, a model.
- **Symptom.** Two commands for different limits both exited with 0, and one limit was back at its old value in 53 of 60 rounds.
- **Cause.** The command read the whole quota and wrote it back without a condition.
- **Fix.** It sends only the given limits, with `PATCH /v1/quotas/{id}`, and the log merges them (`EditQuota`). Below level 3 the
  leader merges them before it proposes.
- **Tests.** `quota_set_sends_only_the_given_limits_and_loses_no_concurrent_one`. Case: `quota_set_loses_update`.
- **Cost.** `quota set` of this release needs store nodes of this release.
