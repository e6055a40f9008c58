# A request in flight was answered before a recovery's verification

- **Found by** the independent tester of the skip, a model.
- **Symptom.** A read that reached a paused leader returned a rule whose revocation had been acknowledged and then lost; release 0.2 does that too. `/v1/changes` there reported the lost revocation as enforced. After a power loss with intact disks, a 202 named a
  revision that the skip then covered, so `/v1/changes` answered 410. That was a regression of the [skip of uncommitted tails](bug-uncommitted-tail-confirms-lost-revision.md).
- **Cause.** The suspension was checked only when a request arrived. Its read barrier or proposal can complete after the same node has been elected in a new era.
- **Fix.** If the node's era changes while a request runs, its answer is discarded, and the request is repeated as after a change of leader. The repeat waits for the verification.
- **Test.** `a_read_that_outlasts_a_recovery_waits_for_the_verification`, which reaches the trigger only if the followers return before the leader steps down.
- **Cases.** `wait_in_flight_confirms_lost_revision`, `paused_leader_reads_lost_history`, `request_in_flight_precedes_skip`.
- **Cost.** Two more acquisitions of the store's lock for each request, not timed.

An independent tester of this fix, a model, found two faults in it. The era was read before the waits, so a request that arrived before an election ran on the verified history and was still discarded;
a new token's secret was lost that way (`verified_request_is_discarded`). It is now read just before the check that admits the request. And a write's 504 could still name a skipped revision
(`timeout_in_flight_names_skipped_revision`); it now has the unknown state. Only these cases cover the two repairs.
