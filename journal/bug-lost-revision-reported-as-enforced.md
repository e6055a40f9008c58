# A revision that every disk had lost was reported as enforced

- **Found by** the independent store tester, a model, from reading; reproduced by the developer of the API, a model.
- **Symptom.** A revocation was committed while its host was down. Every voter returned with an older disk. `/v1/changes/{revision}` then
  answered `enforced`, while the revoked rule was in force.
- **Cause.** A recovery that no node can prove incomplete continued the log, and issued its revisions again, and so its versions and
  epochs. The request names no era.
- **Fix.** The leader of a new era logs `SkipRevisions` at its first tick, and does not verify the era before that. The skipped range
  gets 410. A skip equals that many empty entries, so the eras' ends detect lost entries as before. The target is half of the history's
  age in microseconds. That exceeds a skip which a second rollback to the same disks has lost, stays behind the id of a later restore,
  and is exact as a double. With a wall clock that is behind, the jump is a restore's, 2^40 to 2^41.
- **Rejected.** A fixed jump repeats after a second rollback. A multiple of the era exceeds 2^53. The wall clock itself would make every
  later restore depend on the skew between two machines. Skipping at the verification would give 410 to each write that an operator
  makes during the suspension.
- **Tests.** `lineage::skips`, `a_token_after_a_skip_counts_as_unapplied_until_its_own_entry`, and a check at each verification in the
  simulation. Case: `lost_revision_is_reported_as_enforced`.
- **Cost.** A command and a snapshot record at level 3. Revisions jump after every power loss of a majority. A write under `/v1/cluster`
  or `/v1/hosts` that commits between the election and the skip gets 410 from `/v1/changes`.
- **Not covered**, by reading. Level 2, where a node of 0.2 could not apply the command. A return to the image from before a history's
  first election, which starts no recovery; a host that knew the history stops that store. A wall clock that is set back so that the
  target falls among the lost revisions, a window of 2 µs for each lost entry.
