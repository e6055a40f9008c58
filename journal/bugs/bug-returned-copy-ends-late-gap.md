# A returned copy ends the late gap for its sender's own table

**Found by** the random simulation, seeds 1074 and 1181, with the oracle for [a table's descent](../table-descent.md). It was not run on real processes.

**Symptom.** A host still awaited the table of a peer, staged the VM on that peer, and was recovered. Its table then lacked the peer's flows, and had no gap.

**Cause.** The peer returns its staged copy, which the recovered source ignores. That handoff still counted as the peer's delivery.

**Fix.** Such a copy causes a loss, unless the receiver's table was complete when it was staged.

**Rejected.** Keeping the late gap: the peer sends nothing further, so it would last for 16 minutes.

**Tests.** `returned_copy_does_not_stand_for_the_late_table_of_its_sender`.

**Cost.** None.
