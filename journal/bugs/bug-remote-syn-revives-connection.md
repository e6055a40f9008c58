# One SYN of the peer revives a revoked connection

**Found by** an independent tester, a model.

**Symptom.** An outbound connection was revoked, and an ingress rule admitted its port. After the peer's SYN, the old segments passed in both directions.

**Cause.** A permitted SYN replaced the revoked entry at once, and a new entry passes every segment.

**Fix.** A remote SYN passes but leaves the entry. Only the guest's SYN-ACK replaces it, if the ingress rule still allows it. Until then one bare ACK for each SYN passes, and empty RSTs, so that a peer which has lost the connection can clear the guest's socket.

**Rejected.** A new entry that passes only handshake segments: when it expires, the revoked entry is gone. Dropping the bare ACK: a peer that reuses its ports could never connect.

**Tests.** `remote_syn_does_not_revive_a_revoked_connection`, `syn_ack_replaces_a_revoked_entry_only_after_a_syn_that_is_still_permitted`. Case: `remote_syn_revives_revoked_connection`.

**Cost.** No work for other packets. A port that never sees the guest's SYN-ACK, as with direct server return, cannot reuse the ports of a revoked connection until its entry expires. During a staging, the pin refuses the SYN-ACK instead of the SYN.
