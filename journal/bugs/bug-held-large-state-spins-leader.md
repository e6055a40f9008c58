# A held large state kept the leader's timer due

- **Found by** a developer, a model, by reading.
- **Symptom.** While a recovery holds whole states back, a queued large one left the deadline in the past, so the leader would spin. It was shown only in a unit test.
- **Cause.** The deadline of the large states ignored the hold, and nothing took them from their queue.
- **Fix.** The hold covers both queues' deadlines.
- **Test.** `held_large_state_sets_no_deadline`. No case.
- **Cost.** None.
