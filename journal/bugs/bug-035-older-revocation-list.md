# An older revocation list replaced a newer one

**Found by** the independent operator, lease and fencing testers, all models. Revoked hosts forwarded again, and a revoked voter voted.

**Cause.** A node's partly replayed state, the leader's list and the directories each replaced the endpoint's one set. A restarted store node knew only its snapshot's revocations until it had a leader.

**Fix.** The set only grows, and is saved (see bug 36). Before it opens a link, a store node also reads the small entries of its log, and refuses every certificate that they revoke. Those may be uncommitted, so they are kept apart
and dropped at the first read barrier.

**Tests.** `a_revocation_survives_an_older_list_and_a_restart` and `node_without_a_leader_refuses_a_certificate_that_only_its_log_revokes`. Cases: `revoked_host_forwards_after_store_restart`,
`catching_up_store_admits_revoked_host`, `delayed_revocation_list_readmits_host`, `revoked_voter_votes_after_peer_restart`.

**Cost.** A start decodes the log's entries of up to 8 KiB once more. A restore no longer undoes a certificate's revocation on nodes that had received it.
