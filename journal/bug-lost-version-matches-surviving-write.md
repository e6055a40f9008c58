# A lost write's version matched a surviving write

- **Found by** the developer of the skip, a model, by reading.
- **Symptom.** `If-Match` with a lost write's version succeeded on a resource that an uncommitted tail had written at the same revision.
- **Cause.** The tail's entries kept their revisions as versions.
- **Fix.** `SkipRevisionsAfter` gives its own revision to each current version in the skipped range: policies, address sets, groups, VMs and the fleet list. It renumbers the last version and adds none,
  so a rollback undoes the same edit as before. The skip is a change of those resources' hosts, and follows the unacknowledged changes in its range.
- **Tests.** `version_of_a_lost_write_does_not_match_a_surviving_write`, cli `a_surviving_revision_is_confirmed_only_*`.
- **Cost.** The skip scans every resource. Hosts fetch and index the renumbered bodies again. A caller that holds such a version gets one 412.
- **Earlier versions** keep their numbers, and [a rollback to one is refused](bug-rollback-matches-surviving-version.md).
- **Still open.** Epochs keep their numbers. A new epoch would revoke a gate that may hold a handoff; that was not attempted.
  Expected to fail: `epoch_of_a_lost_write_does_not_match_a_surviving_write`.
