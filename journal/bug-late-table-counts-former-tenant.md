# A late table's entries counted for the new tenant

**Found by** an independent tester of the fixes to late tables, a model.

**Symptom.** A VM changed its tenant after a cutover whose table was late. Once that arrived, the new tenant read the former one's 37 connections. The fix for the leaked count had caused this.

**Cause.** The change marked only the present entries, and the former source never heard of it.

**Fix.** A host remembers the epoch that it owned at the change, and marks the entries of each table that is delivered for that epoch or an earlier one.

**Tests.** `late_entries_of_a_former_tenant_are_marked_at_their_import`. Case: `late_table_counts_former_tenant`.

**Cost.** By reading: that epoch is only in memory, so the entries still count if the agent restarts, or the VM moves again, between the change and the delivery. So do the entries that a source of release 0.2 sends after a change during the staging.
