# A wait for a VM's version confirms a skipped placement

- **Found by** an independent tester of the fixes, a model. It is a regression of the [renumbering](bug-lost-version-matches-surviving-write.md) and its advice.
- **Symptom.** After a power loss, a placement's epoch gets 410 and the VM's `version` gets 200 `enforced`, while no host forwards. The old host is fenced.
- **Cause.** `version` is `spec_version`, which a placement does not change.
  The 410 ended the only wait that covered the gate.
- **Fix.** If a placement, staging, cutover or abort has survived at a skipped revision, `/v1/changes` answers 410 only once its host is ready or its epoch is revoked. Until then it answers 504 `unknown`,
  also with `wait=false`. It never says `committed`, because the caller may hold a lost write with that revision.
- **Rejected, by reading.** Giving the VM the skip's revision as its version, and awaiting the gate there: every renumbered policy shares that revision, so one dead host would block their waits,
  and the next edit of one of the VM's policies would replace the version.
- **Test.** cli `a_skipped_staging_gets_410_only_once_its_target_is_ready`. **Case.** `skipped_placement_is_confirmed_by_version`.
- **Cost.** A caller whose lost write had the same revision learns of the loss only after that wait. As without a recovery, a wait for a `version` alone says nothing about a placement.
