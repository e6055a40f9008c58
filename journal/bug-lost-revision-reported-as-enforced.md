# A revision that every disk had lost was reported as enforced

- **Found by** the independent store tester, a model, from reading; reproduced by the developer of the API, a model.
- **Symptom.** A revocation was committed while its host was down. Every voter returned with an older disk. `/v1/changes/{revision}` then
  answered `enforced`, while the revoked rule was in force.
- **Cause.** A recovery that no node can prove incomplete continues the log, and issues its revisions again. The request names no era.
- **Not fixed.** Refusing those revisions would also refuse the new writes that have them. The plan is an appended command with which the
  leader, before it serves in a new era, skips more revisions than a log can lose, and 410 for the skipped range. It was not built: the
  simulation's log (`cluster/raft.rs`) and `store/src/logged_access.rs` compute an entry's revision from its index, and must change first. The
  choice of a restore's history needs a check too.
- **Test.** The case `lost_revision_is_reported_as_enforced`, as an expected failure.
