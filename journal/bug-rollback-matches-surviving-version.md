# A rollback to a lost write's version restored a surviving write

- **Found by** the developer of the [renumbering](bug-lost-version-matches-surviving-write.md), a model, by reading.
- **Symptom.** After a recovery, a rollback of a policy or address set to the version of a lost write succeeded, with the content that an uncommitted tail had written at the same revision.
- **Cause.** The skip renumbers only the current version.
- **Fix.** A rollback to a skipped version gets 404 `unknown-version`, unless its idempotency key has a result. The version can still be read, so its caller can check the content and apply it.
- **Test.** cli `a_rollback_to_a_skipped_version_is_refused_unless_it_is_a_repeat`.
- **Cost.** The rollback is also refused if no write was lost, and without `--to` if the previous version is a skipped one. That takes two writes of the resource in the skipped range.
- **Still open.** A restore forgets the skipped ranges, and with them this refusal. Expected to fail: `restore_keeps_the_refusal_of_a_rollback_to_a_skipped_version`.
