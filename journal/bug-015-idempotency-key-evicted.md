# A step of the wall clock evicted idempotency keys

- **Found by** reading, in release 0.2; shown on real processes by the independent tester of known bugs, a model.
- **Symptom.** After the leader's clock stepped forward by an hour, and 500,000 writes of another token, a repeat of a minute-old
  `PUT` undid a revocation.
- **Cause.** Keys aged by the wall clock's time in each entry.
- **Fix.** Each entry of the API carries a reading of its process's monotonic clock. At level 3 the state adds up the differences
  between readings of one process, and keys age by that sum, which cannot run ahead of real time.
- **Tests.** `a_flood_of_requests_does_not_evict_the_key_of_another_author`, which now steps the wall clock by a day. Case:
  `clock_step_repeats_idempotent_write`.
- **Cost.** About 50 bytes in each entry, with the token digest of bug 38.
