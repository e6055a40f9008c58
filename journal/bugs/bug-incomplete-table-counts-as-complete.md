# A table that lacked a flow counted as complete

**Found by** the independent client tester, a model.

**Symptom.** A peer's UDP flow survived its rule's revocation if the source was fenced during the staging, if the VM moved on while its table was late, or if the target crashed before its first entry.

**Cause.** The label said only whether a delivery was admitted. A handoff did not say that its table was incomplete. An unused table had no file, so its label was ignored.

**Fix.** A fenced source makes the table late for 16 minutes. The handoff [carries that state on](bug-tables-miss-the-next-host.md). A table that awaits entries always has a file.

**Tests.** Simulation `table_of_a_source_that_was_fenced_while_staged_is_incomplete`; `an_unused_table_that_awaits_entries_has_a_file`. Case: `incomplete_table_counts_as_complete`, also with `--second-move` and `--target-crash`; `second_migration_confirms_uncertain_origin`, from the independent operations tester.

**Cost.** The limits of a late table apply in these cases too. A cold move, a restore, and a crash without a runtime directory lose the table, and with it the origin of each flow.
