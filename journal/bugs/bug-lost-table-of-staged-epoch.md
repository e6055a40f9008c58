# A target that loses its table after a handoff takes the repeated handoff for complete

**Found by** the grant search, with the oracle for [a table's descent](../table-descent.md). It was not run on real processes.

**Symptom.** The target forwarded at a staged epoch, crashed without its runtime directory, and got the unconfirmed handoff again. Its table lacked the flows since the first handoff, and had no gap.

**Cause.** A staged grant with a source never had a loss.

**Fix.** It has one if an earlier session has held it and the host has lost its tables.

**Rejected.** Asking the source whether it had released the VM: one more message type for a double fault.

**Tests.** `target_that_loses_its_table_after_a_handoff_has_a_gap_although_the_handoff_is_repeated`, and the grant search.

**Cost.** A target that loses its tables during a staging has a loss, also before the release.
