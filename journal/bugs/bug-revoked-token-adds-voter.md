# A revoked token's addition of a voter took effect later

**Found by** the independent tester of the write fixes, a model.

**Symptom.** The addition waited for its node, the token was revoked, and the node then became a voter.

**Cause.** Raft's membership entries carry no token.

**Fix.** The wait ends within 10 ms of the revocation. An entry that Raft has appended by then still commits, so the answer has the state `unknown`.

**Tests.** `waiting_addition_of_a_voter_ends_when_its_token_is_revoked`.

**Cases.** `revoked_token_adds_voter`.

**Cost.** None.
