# A dry run accepted a rollback that the store refuses

- **Found by** an independent tester of the fixes, a model. It is a regression of the [refusal of skipped versions](bug-rollback-matches-surviving-version.md).
- **Symptom.** After a power loss, `policy rollback --dry-run` exited with 0, and the same rollback got 404 and exited with 3.
- **Cause.** Only the write checked the version. A dry run only reads it.
- **Fix.** A read of such a version of a policy or address set has `"is_ambiguous": true`, from the predicate that refuses the write. The dry run then exits with 3.
- **Test.** cli `a_rollback_to_a_skipped_version_is_refused_unless_it_is_a_repeat`. **Case.** `dry_run_accepts_refused_rollback`.
- **Cost.** One optional field in two responses, which is absent when false.
