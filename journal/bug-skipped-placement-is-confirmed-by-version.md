# A wait for a VM's version confirms a skipped placement

- **Found by** an independent tester of the fixes, a model. It is a regression of the [renumbering](bug-lost-version-matches-surviving-write.md) and its advice.
- **Symptom.** After a power loss, a placement's epoch gets 410 and the VM's `version` gets 200 `enforced`, while no host forwards. The old host is fenced.
- **Cause.** `version` is `spec_version`, which a placement does not change.
- **Status.** Open; no change of the code was attempted. docs/store.md no longer advises this wait for a placement.
- **Case.** `skipped_placement_is_confirmed_by_version`, expected to fail.
