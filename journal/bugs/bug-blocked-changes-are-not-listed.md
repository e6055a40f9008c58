# Changes that an isolated zone blocked were not listed or counted as waiting

- **Found by** an independent tester, a model.
- **Symptom.** `GET /v1/changes` was empty, and the status counted none, while the zone forwarded under a revoked rule.
- **Cause.** Both read the leader's pending changes, which a blocked change leaves once the other zones have confirmed it.
- **Fix.** Both merge those with the zones' backlogs. The metrics keep them apart, since a blocked zone has an alert of its own.
- **Tests.** The test of an isolated zone in `zones.rs`.
- **Cases.** `blocked_changes_are_not_listed_as_waiting`.
- **Cost.** The status walks the backlogs, outside the lock.
