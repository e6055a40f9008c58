# A connection lost its entry after a RST that the guest had discarded

**Found by** a developer, a model, by reading; reproduced with Linux at both ends.

**Symptom.** After an exact RST with a wrong checksum, the guest sent a request or a challenge ACK within 1 s, and was then idle. The peer's next data was dropped. Release 0.2 kept the connection, so this was a regression of [bug 44](bug-044-reset-leaves-entry-established.md).

**Cause.** Within 1 s of a RST, every segment of the VM that acknowledged nothing new counted as having crossed it.

**Fix.** The peer's in-sequence answer to such a segment restores the entry, because a peer that had reset would answer with a RST. A bare ACK draws no answer. If the connection was idle before the RST, that ACK gives the entry the long timeout, but it stays closed: it is evictable, a SYN is judged afresh, and another RST shortens it again. So neither harm of bug 44 returns. On a busy connection, a bare ACK is the same packet as a crossing window update, and still restores nothing.

**Tests.** `a_blind_reset_leaves_the_connection_established`, again as release 0.2 has it; `the_peers_answer_to_a_segment_that_follows_a_reset_decides_it`; `a_disputed_reset_of_an_idle_connection_keeps_neither_its_ports_nor_its_room`. Case: `ignored_reset_loses_idle_connection`, also with `--challenge`.

**Cost.** If a bare ACK really crosses the reset of an idle connection, and the peer's second RST is lost, segments other than a SYN pass on its ports until the VM answers one with a RST.
