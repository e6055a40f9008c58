# A connection on the ports of an aborted download was tracked as reset

**Found by** the independent tester of the packet fixes, a model. A regression of the fix for bug 44.

**Symptom.** 15 to 19 of 20 such connections were cut after the handshake timeout.

**Cause.** The guest answers old data with RSTs. One that crossed the SYN-ACK marked the entry as reset, and every segment of the VM in the next second counted as crossing that RST. Also, a SYN behind a RST in one batch inherited an entry that had to be judged again, with its reset.

**Fix.** A segment of the VM undoes a reset at once if a socket that the reset closed cannot have sent it: it follows the VM's own RST, or acknowledges more than the remote RST's number. Establishing an entry clears the reset, and a remote RST withdraws the SYN-ACK, so a crossing ACK establishes nothing. The deferred stage of a batch checks again whether a SYN's entry is closed.

Release 0.2 let every prompt segment undo a reset. One that acknowledges nothing beyond the RST still waits 1 s: at the port it is identical to a segment that has crossed an accepted RST, which was bug 44. So does any segment if the VM moves right after the RST.

**Tests.** `a_prompt_segment_of_the_vm_undoes_a_reset_that_it_cannot_have_crossed`, `a_syn_that_follows_a_reset_in_one_batch_replaces_an_unjudged_entry`.

**Cases.** `reconnect_from_same_port_stays_reset`.

**Cost.** One comparison for each deferred packet.
