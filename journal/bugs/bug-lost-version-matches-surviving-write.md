# A lost write's version matched a surviving write

- **Found by** the developer of the skip, a model, by reading.
- **Symptom.** `If-Match` with a lost write's version succeeded on a resource that an uncommitted tail had written at the same revision.
- **Cause.** The tail's entries kept their revisions as versions.
- **Fix.** `SkipRevisionsAfter` gives its own revision to each current version in the skipped range: policies, address sets, groups, VMs and the fleet list. It renumbers the last version and adds none,
  so a rollback undoes the same edit as before. The skip is a change of those resources' hosts, and follows the unacknowledged changes in its range.
- **Tests.** `version_of_a_lost_write_does_not_match_a_surviving_write`, cli `a_surviving_revision_is_confirmed_only_*`.
- **Cost.** The skip scans every resource. Hosts fetch and index the renumbered bodies again. A caller that holds such a version gets one 412.
- **Earlier versions** keep their numbers, and [a rollback to one is refused](bug-rollback-matches-surviving-version.md).
- **Still open.** Epochs keep their numbers. Expected to fail: `epoch_of_a_lost_write_does_not_match_a_surviving_write`.
- **Tried for epochs, and failed.** Both attempts were built and run on real processes: a staging gets 200, the store loses power, the source releases the VM, and two voters lose their disks.
  The staging is then in the skipped range. Without either attempt, the target keeps forwarding and the cutover gets 200.
  - A new epoch for the staged grant at the skip: no host forwards for the running VM, and its cutover gets 409 `not-staged`.
  - A refusal of a cutover at a skipped epoch: the same 409, for a VM that has moved. It also refuses the cutover after a power loss with intact disks, in `skipped_staging_forgets_idempotency_key`.
- **Why.** The holder of the lost epoch and the holder of the surviving one send the same request, so a refusal needs a new field, such as the target. A program for release 0.2 sends none. After a plain power
  loss it could then neither finish that migration nor, with the same rule for `expected_epoch`, recover that VM from a dead host. Lifting the refusal at a repeat of the staging would lift it in the collision too.
- **Left to try.** A new epoch only if the source and the target both report that they never received the entry. The skip precedes those reports.
