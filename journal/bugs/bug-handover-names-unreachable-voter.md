# A leader tried to hand over to one unreachable voter only

**Found by** the independent tester of the core, a model.

**Symptom.** A leader that had lost the relays or the witnesses, and one follower, acknowledged no change for as long as the partition lasted. The third voter reached every node.

**Cause.** Each relay named one best store node, and the leader tried only that one.

**Fix.** A relay names each better store node in turn, in the same message. The leader tries them all, the best first.

**Tests.** `leader_that_reaches_no_relay_hands_over_to_whichever_follower_it_reaches`, with a mutation.

**Cases.** `handover_names_unreachable_voter`.

**Cost.** One election timeout for each candidate that fails. Relays of release 0.2 still name one node.
