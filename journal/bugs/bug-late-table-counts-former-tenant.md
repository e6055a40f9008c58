# A late table's entries counted for the new tenant

**Found by** an independent tester of the fixes to late tables, a model.

**Symptom.** A VM changed its tenant after a cutover whose table was late. Once that arrived, the new tenant read the former one's 37 connections. The fix for the leaked count had caused this.

**Cause.** The change marked only the present entries, and the former source never heard of it.

**Fix.** A host remembers the epoch that it owned at the change, and marks the entries of each table that is delivered for that epoch or an earlier one.

**Tests.** `late_entries_of_a_former_tenant_are_marked_at_their_import`. Case: `late_table_counts_former_tenant`.

**Cost.** By reading: the entries that a source of release 0.2 sends after a change during the staging still count, as they do while the VM is on that host.

**Later.** The target's knowledge of the change was lost with its process, and did not reach the next host. The notice before a released table now has a hash of the sender's tenant, and the receiver marks the entries if its own differs. That costs each handoff a 48-byte message. Test: `late_entries_do_not_count_for_a_tenant_that_got_the_vm_before_a_restart`. Variants of the case with a restart or a move did not show it on the earlier build, and were not kept.
