# A concurrently refused revocation of the last operator token entered the log

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Of two concurrent revocations of the last two operator tokens, one got 409. A restarted node without a leader then gave that token no `cluster status`.
- **Cause.** [The earlier fix](bug-refused-token-revocation.md) checked the applied state, so both requests passed the check and were logged.
- **Fix.** The leader holds one lock from the check until the revocation's result.
- **Tests.** `node_without_a_leader_accepts_a_token_whose_concurrent_revocation_was_refused`. Case: `concurrent_token_revocations_block_status`.
- **Cost.** Tokens are revoked one at a time. A request that ends before its entry commits needed [another fix](bug-timed-out-token-revocation.md).
