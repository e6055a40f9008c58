# One slow follower prevented the replacement of witnesses

- **Found by** the independent tester of the fixes, a model. The fix of bug 5 caused it.
- **Symptom.** With a 400 ms `fdatasync` on one follower and steady writes, a dead witness was never replaced.
- **Cause.** Every voter had to reach the commit index within an election timeout, and each retry took a newer index.
- **Fix.** The leader waits for one fixed entry, for as long as every voter answers. Every voter must still store the announcement.
- **Test.** `the_wait_for_every_voter_outlasts_the_lag_of_a_running_one`. **Case.** `slow_follower_blocks_witness_replacement`.
- **Cost.** None.
