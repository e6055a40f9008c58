# A clock step or a busy token evicted an idempotency key

- **Found by** reading, in release 0.2; shown on real processes by the independent tester of known bugs, a model.
- **Symptom.** After the leader's clock stepped forward by an hour, and 500,000 writes of another token, a repeat of a minute-old
  `PUT` undid a revocation. So did one after 1,000,000 writes of its own token.
- **Cause.** Keys aged by the wall clock's time in each entry, and a full table forgot a key at any age.
- **Fix.** Each entry of the API carries a reading of its process's monotonic clock. At level 3 the state adds up the differences
  between readings of one process, and keys age by that sum, which cannot run ahead of real time. A key that is evicted early
  leaves a 64-bit digest for 30 minutes, and its repeat is answered as unknown. At 8,000,000 digests the busiest tokens are
  refused instead. No fix covers every age: keys are opaque and unlimited in number, so a store of bounded size must forget one,
  and can then not tell its repeat from a new write.
- **Tests.** `a_flood_of_requests_does_not_evict_the_key_of_another_author`, which now steps the wall clock by a day, and
  `a_busy_token_loses_results_but_no_key_and_is_refused_at_the_limit`. Case: `clock_step_repeats_idempotent_write`, also with
  `--same-token`.
- **Cost.** About 50 bytes in each entry, with the token digest of bug 38. Above 555 writes per second for 30 minutes, each
  further write holds an estimated 45 bytes of memory. The sustained rate is limited to about 5,000 per second.
