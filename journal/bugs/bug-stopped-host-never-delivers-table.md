# A host without a session at a cutover or a revert never delivers its table

**Found by** an independent tester, a model.

**Symptom.** Both agents restarted around a cutover. The connections since the last copy were lost, and the source dropped its saved table after 60 s.

**Cause.** Only a session made a handoff, and only a staged target returned an orphaned table.

**Fix.** The label names the staged target, or for 16 minutes the former source. A new session without the VM sends that peer the table, under its own epoch, which passes no right to forward. It exports nothing until the peer admits it.

**Rejected.** A handoff for the staged epoch: a target with a lagging view would open its gate for an undecided migration.

**Tests.** `source_without_a_session_at_the_cutover_delivers_its_saved_table`, `target_without_a_session_at_a_revert_delivers_its_saved_table`, `graceful_restarts_during_a_migration_leave_no_gap`. Case: `stopped_source_never_delivers_table`.

**Cost.** If the peer does not need the table, the host keeps it and an idle link for 16 minutes.
