# An aborted migration back to a source discarded its late table

**Found by** an independent tester of the fixes to late tables, a model.

**Symptom.** A table was late, and a migration back to its source was staged and aborted. The connections that only this table had were lost. Release 0.2 does the same.

**Cause.** The source took any newer grant of its own that was not staged for the VM's return, so also a revoked one, and ended the delivery.

**Fix.** Only a pending or active grant ends it.

**Tests.** `late_table_is_delivered_after_an_aborted_migration_back_to_its_source`. Case: `aborted_return_discards_late_table`.

**Cost.** None known. By reading: a host that only waits to pass a third host's late entries on still forgets that when the VM is staged on it.
