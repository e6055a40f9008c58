# A table that arrives whole keeps a loss

**Found by** an independent tester, a model.

**Symptom.** After a restart of the source during a staging, or a revert between healthy hosts, the VM dropped DNS queries for 3 minutes, and an edit cut the streams that had opened meanwhile.

**Cause.** A grant without a staging recorded a loss, which only time ends.

**Fix.** The view names the previous host and its last epoch. The table has a late gap until that host has delivered a table of that epoch. See [descent](../table-descent.md).

**Rejected.** Staging again inside the cutover: the guest has already moved by then.

**Tests.** `cutover_after_a_recovery_of_the_source_leaves_no_gap`, `revert_between_healthy_hosts_leaves_no_gap`, `handoff_from_before_a_recovery_does_not_end_the_late_gap`. Case: `cutover_after_source_restart_drops_udp`, `flow_from_gap_needs_both_rules --revert`.

**Cost.** If that host never delivers, the gap also covers TCP, and the list of connections stays incomplete for 16 minutes, as after any source's death.
