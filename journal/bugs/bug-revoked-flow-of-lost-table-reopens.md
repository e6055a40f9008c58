# A revoked flow reopened after the loss of its table

**Found by** a developer, a model, by reading.

**Symptom.** An inbound UDP flow's rule was removed, and a crash lost the runtime directory. The guest's next datagram opened the flow as an outbound one, and the peer's datagrams passed again.

**Cause.** Only the lost entry showed that the flow had existed. The new process knew only the current rules, under which the datagram is a permitted first packet.

**Fix.** The agent writes each VM's recent rule versions to its data directory, when a gate gets them. So the record precedes the revocation, also one that happens while the agent is down, and nothing waits for the disk. A process that finds the runtime directory lost gives them to the VM's new table. It drops a packet that may be a reply in a flow which such a version allowed and the current rules deny, until that flow would have expired.

The files also name the VMs that had tables. Before, only the VMs of the first view counted as having lost one, and the source of a staged migration gets its VM back later.

**Tests.** `possible_reply_in_a_revoked_flow_of_a_lost_table_is_dropped_until_its_entry_would_have_expired`, the agent's `rule_files`, and on real processes `revoked_flow_of_a_lost_table_stays_revoked_through_restarts`. Case: `revoked_flow_of_lost_table_reopens`, also with `--staged`.

**Cost.** Availability: after such a loss, a new UDP flow is dropped for up to 180 s if a recent rule allowed its reverse and the current ones do not. After the removal of a rule for all egress, that is every inbound UDP flow. Speed, not timed: each change of a gate makes a background thread read the VM's file and encode its rules, and write up to 16 KiB unless only TCP rules changed. One comparison for each new connection.

**Failed first.** Recording only whole gates missed the edits that replace one index in place, which the test on real processes showed. With a writer that never paused and renamed over the old file, the slowest edit of `staged_edits_stall_host` took 1.2 and 3.1 s on a busy machine, over its limit of 1 s. The writer now pauses between rounds, for at most 1 s, and exchanges the files; that edit then took 0.2 s.

**Still open** (`--large-policy`, `--migrate`). The record has the limits in [packets.md](../../docs/packets.md#connections), and stays on its host. By reading, a version is also missing if the crash precedes its write, as with a stalled disk, and after a restore. Two ways to close that were rejected by reading. Assuming that an unknown version allowed everything drops every outbound UDP flow for 180 s after each loss. The blocks of ports that a late table uses [dropped permitted flows](bug-uncertain-tables-drop-permitted-flows.md), and the lost table never arrives to end that.
