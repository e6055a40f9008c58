# Verdicts on known faults of tokens, keys and rollbacks

| Fault of release 0.4 | Verdict |
|---|---|
| The repeat of a rollback from before feature level 4 is not detected once the history has dropped it | Fixed: [bug-dropped-old-rollback-is-repeated.md](bug-dropped-old-rollback-is-repeated.md) |
| `certificate sign` does not recognize a revoked key | Fixed: [bug-revoked-key-is-signed-again.md](bug-revoked-key-is-signed-again.md) |
| A node without a leader shows the status to a revoked token | Fixed: [bug-cut-off-node-serves-revoked-token.md](bug-cut-off-node-serves-revoked-token.md) |
| Every voter's disk returns to an older copy, and every node that knows a token's revocation is cut off: the token works until one returns (`recovery_revives_revoked_token` without a flag) | Outside the assumption of Durability, which release 0.3 states: a majority of the disks keeps what it has synchronized. See below |

## A rollback of every disk

The voters see the same disks, the same missing marks and the same silent nodes in two cases: an ordinary power loss that also takes the hosts
and relays, and a rollback to copies from before the revocation. No rule can serve the token in the first and refuse it in the second.

Suspending every token whenever a recovery ends with a node absent would be safe. In a fleet of 100,000 hosts one is always absent, so every power loss of the voters would then
need an operator, who has no valid token either. Waiting for all of the 64 notified hosts has the same effect. Recovery promises that no operator is needed, so neither is a fix.
The store stops for good as soon as one node that knows the revocation returns.
