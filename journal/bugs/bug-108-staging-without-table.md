# Staging counted as complete without the connection table

- **Found by** the independent packets, API and leads testers, all models.
- **Symptom.** A cutover after a 200 lost every tracked connection.
- **Cause.** A source without a session counted as having copied its table. `/v1/changes/{revision}` waited only for the acknowledgement. The driver took a committed preparation for a complete one.
- **Fix.** Staging waits for a stopped source. A derived index finds the VM of a placement's revision, so `/v1/changes` waits for the write's own conditions, and the driver waits there.
  Once later moves have replaced an epoch in the VM's record, its [recorded outcome](bug-late-repeat-of-placement.md) answers.
- **Tests.** `staging_waits_for_a_source_without_a_session`, `placement_writes_are_found_by_their_revisions`, `cutover_to_a_dead_target_is_confirmed_neither_by_a_repeat_nor_as_a_change`.
- **Cases.** `staging_confirms_without_connection_table`, `changes_confirms_unstaged_migration`, `repeated_migration_skips_table_wait`.
- **Cost.** Up to four index entries for each placed VM, on store nodes and relays. A VM on a stopped host is not staged; it moves cold.
