# A rollback to a lost write's version restored a surviving write

- **Found by** the developer of the [renumbering](bug-lost-version-matches-surviving-write.md), a model, by reading.
- **Symptom.** After a recovery, a rollback of a policy or address set to the version of a lost write succeeded, with the content that an uncommitted tail had written at the same revision.
- **Cause.** The skip renumbers only the current version.
- **Fix.** A rollback to a skipped version gets 404 `unknown-version`, unless its idempotency key has a result. The version can still be read, so its caller can check the content and apply it.
- **Test.** cli `a_rollback_to_a_skipped_version_is_refused_unless_it_is_a_repeat`.
- **Cost.** The rollback is also refused if no write was lost, and without `--to` if the previous version is a skipped one. That takes two writes of the resource in the skipped range.
- **After a restore.** A restore cleared the skipped ranges, and with them this refusal. It now moves them to a second list, which only this refusal reads. The first list cannot keep them,
  because it also tells whether a history is a restored one and which era has skipped. The cost is an appended snapshot record for each range. A restore by an earlier build has already lost its ranges.
  Test: `restore_keeps_the_refusal_of_a_rollback_to_a_skipped_version`, through two restores and snapshots.
- **Rejected, by reading.** Dropping or renumbering those versions in the history: a logged `RollbackPolicy` to one would replay to a refusal.
