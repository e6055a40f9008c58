# A repeated placement erases the gap of an unplacement

**Found by** an independent tester, a model.

**Symptom.** A VM was unplaced, a rule was revoked, and the VM was placed twice while its host had no session. The new table was empty and complete, and the revoked UDP flow resumed. A placement after a missed revert or cutover did the same.

**Cause.** A view's arrival described only the latest grant.

**Fix.** A placement on the VM's own host keeps the first arrival. One on another host inherits "the guest is running" until a handoff is confirmed, or for 16 minutes. See [descent](../table-descent.md). A reconciliation is now stored the same way, so a bulk load cannot hide it.

**Rejected.** Logging each open gate: one more entry for each placement. A gap at every placement: each evacuation would drop DNS.

**Tests.** `repeated_placement_keeps_the_gap_of_an_unplacement`, `placement_keeps_the_gap_of_a_missed_revert_or_cutover`, `bulk_load_does_not_hide_a_missed_reconciliation`. Case: `repeated_placement_resumes_revoked_flow`.

**Cost.** One record for such a VM, from feature level 5. If its host dies within 16 minutes after an unplacement or an unconfirmed revert, the next placement has a gap that it may not need.
