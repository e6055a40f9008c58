# An uncommitted revocation kept a voter from rejoining

- **Found by** the independent tester of the fixes, a model. The fix of bug 35 caused it.
- **Symptom.** A node whose log ended with an uncommitted revocation of the new leader's certificate refused that leader without limit.
- **Cause.** Only a read barrier ended the refusal, and that needs the leader.
- **Fix.** The node asks the members that it does not refuse. One that has applied a log id at or beyond the end of the node's log holds every committed entry of it, so a serial that it lacks was not revoked there.
- **Rejected.** Believing a report of a later leader: the revocation may be committed and the leader older than it.
- **Test.** `only_a_member_that_has_applied_beyond_the_previewed_log_disproves_a_revocation`. **Case.** `uncommitted_revocation_blocks_rejoin`.
- **Cost.** One new Raft request. If no other member has applied that far, as after a total power loss at that moment, nobody can tell whether the entry was committed, and the certificate must be rotated.

**Still open.** `uncommitted_revocation_blocks_election` has [no fix](verdicts-store.md).
