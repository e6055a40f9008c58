# A node without a leader served a revoked token

- **Found by** an independent tester, a model.
- **Symptom.** A follower that was cut off before a revocation served `/v1/cluster` and `/metrics` to that token for as long as the partition lasted.
- **Cause.** Both answered from the local state, so that an outage can be diagnosed.
- **Fix.** Both need a read barrier. Without a leader, the status is a 503 that names only the node's voters and what it waits for, and only to a token that its log has as valid. `metrics-listen` still needs no leader.
- **Rejected.** A node cannot tell dead voters from unreachable ones, so no rule serves the first case and refuses the second. Taking refused connections as proof fails with a rejecting firewall, and for a node that was down during the revocation. A grace period after the last barrier serves the token for that period.
- **Tests.** `node_without_a_majority_serves_no_token`. Three tests of `revocations.rs` and six cases expected the status from a lone node, which contradicts this rule. They now expect the voters' names for the same valid tokens, and nothing for the revoked ones.
- **Cases.** `recovery_revives_revoked_token --follower`.
- **Cost.** `cluster status` no longer shows the revision and the counts during an outage, and a scrape of the API port fails then. The client takes up to 5 s to give up.
