# A transfer of leadership to a voter that was being removed blocked the remaining voter

**Found by** the independent tester of the core, a model. The fix of bug 71 had widened the window.

**Symptom.** With two voters, a transfer that raced with its target's removal left a sole voter that was ready and accepted no write.

**Cause.** Raft accepts no write once a transfer has begun, and ends one only in its election timer, which is off. A sole voter never lacks a quorum, so it never stepped down.

**Fix.** The leader's checks end any term in which a transfer has timed out. The target's membership is also checked again after the waits for it.

**Tests.** `a_sole_voter_accepts_writes_after_a_transfer_to_a_node_that_has_been_removed`.

**Cases.** `transfer_to_removed_voter_blocks_store`.

**Cost.** None measured.
