# A refused revocation locked the last operator token out of a node without a leader

- **Found by** the independent operator tester, a model.
- **Symptom.** After a 409 for `token revoke`, a restarted node gave that token no `cluster status` until there was a leader.
- **Cause.** Such a node honours every revocation in its log, and the refused one was there. It was a regression of that fix.
- **Fix.** From feature level 3, the API refuses the last operator token before it proposes the revocation. The log gets only the record of the refusal.
- **Tests.** `node_without_a_leader_accepts_a_token_whose_revocation_was_refused`. Case: `refused_token_revocation_blocks_status`.
- **Cost.** One read barrier for each revocation. A revocation that was refused below level 3 still has the effect until the next snapshot. [Concurrent ones](bug-concurrent-token-revocations.md) needed another fix.
- **Rejected.** Predicting the refusal from the unapplied log. Whether another token's revocation succeeded depends on entries that are not previewed, so a revoked token could pass.
