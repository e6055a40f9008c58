# A restarted witness renewed lapsed leases during a suspension

- **Found by** an independent tester of the recovery, a model, as a lead. It was reproduced with a store node and witnesses in one test process, not on real processes.
- **Symptom.** After a recovery, witnesses that had restarted granted new leases before the verification. They can lack a fence that only lost entries had.
- **Cause.** A witness that finds its registration in a verified table takes that table for complete. A recovery commits the surviving log's tail before its era's first entry, and the store
  node sent a table after each entry. So a `RegisterWitness` or `VerifyHistory` that had never committed arrived in a verified table.
- **Fix.** The consensus layer gives the state machine its vote's term before each batch and each snapshot. While the applied era is behind that term's, the node sends witnesses only keepalives.
  No timing is assumed, and no message changes, so witnesses of release 0.2 are covered.
- **Test.** `a_witness_that_the_tail_registers_renews_no_lapsed_lease_before_the_verification`. Its control commits the same entries before the recovery.
- **Cost.** A store node that replays its log after a recovery sends no table until it reaches the era's first entry.
