# A response through a follower stalled with its leader

**Found by** the independent tester of the write fixes, a model.

**Symptom.** The leader was paused within a large response, and the client waited out its timeout on a healthy follower.

**Cause.** The follower watched the term only until the response's header.

**Fix.** It ends a body that stalls for 500 ms after the leader is lost, and the client repeats the call.

**Tests.** `forwarded_body_fails_only_if_it_stalls_after_its_leader_is_lost`.

**Cases.** `forwarded_response_stalls_with_leader`.

**Cost.** None.
