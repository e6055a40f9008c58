# A restarted store node without a leader accepted a revoked token

**Found by** the independent store and operator testers, both models. `GET /v1/cluster` answered a revoked token, and refused a valid newer one.

**Cause.** The commit index is not saved, so the node authenticated from its snapshot until it had a leader.

**Fix.** Until its first read barrier, the node also uses the token entries of its log (`LoggedAccess`). Any revocation there counts, committed or not, and sends the request to the leader.
A token whose creation was never committed is harmless, since nobody received its secret.

**Tests.** `node_without_a_leader_honours_the_tokens_in_its_log_and_names_the_awaited_voter`. Case: `restart_forgets_token_revocation`.

**Cost.** A token whose revocation was refused got no status from a restarted node without a leader; see [the fix](bug-refused-token-revocation.md).
