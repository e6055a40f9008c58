# An outdated entry cuts an idle connection

**Found by** an independent tester, a model.

**Symptom.** After a reverted cutover, an unrelated UDP rule or a restart cut every idle outbound TCP connection. So did a placement on the VM's own stopped host.

**Cause.** The reverse was judged only at the next packet, and only under an unchanged version, which was 0 for a VM that had never migrated.

**Fix.** An opening gate, and a late table's arrival, judge every outdated entry. The revocation records replace the test for an unchanged version, and a closing gate records its version. A placement on the same host outdates nothing.

**Rejected.** Saving the outdated version in the file: the header has no room, and a TCP edit would still cut the connection.

**Tests.** `idle_entry_is_confirmed_when_its_gate_opens`, `outdated_entry_survives_a_change_that_revokes_no_reverse_connection`, `placement_on_the_stopped_host_keeps_its_table_current`. Case: `outdated_entry_cuts_idle_connection`.

**Cost.** One search of the rules for each outdated entry before that gate opens. A table without such entries does no work.
