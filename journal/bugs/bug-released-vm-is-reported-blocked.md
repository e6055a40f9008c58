# Between a release and its cutover, the API said that a forwarding VM dropped everything

- **Found by** an independent tester, a model.
- **Symptom.** `explain`, `reach`, `ports` and `drops` described the source's closed gate.
- **Cause.** The store does not learn of a release, and asked only the placement's host.
- **Fix.** During a migration it asks both hosts, and takes the one whose gate is open. If neither is, and one has not answered, the state is unknown.
- **Tests.** `released_vm_is_described_by_its_target_or_not_at_all`.
- **Cases.** `released_vm_is_reported_blocked`, also with `--source-lost`.
- **Cost.** Two more queries for a migrating VM.
