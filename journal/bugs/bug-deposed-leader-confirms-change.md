# A deposed leader answered `/v1/changes` from its stale state

- **Found by** an independent tester, a model.
- **Symptom.** For about 1 s after a partition, it reported a reverted list as `enforced`, and served a revoked token.
- **Cause.** The route skipped the read barrier, because an acknowledgement was once permanent. Reverts ended that.
- **Fix.** The route passes the barrier first, like every other read.
- **Tests.** `node_without_a_majority_serves_no_token`.
- **Cases.** `deposed_leader_confirms_reverted_fleet_list`, also with `--revoked-token`.
- **Cost.** One round trip to a majority for each `GET /v1/changes/{revision}`, which concurrent readers share. A write's own wait is unchanged.
