# A voter that received a list late prolonged its revert

- **Found by:** an independent tester, a model.
- **Symptom:** a list with a timeout of 20 s reverted after 35 s.
- **Cause:** each voter counted from its own application of the write, or of a snapshot.
- **Fix:** from level 5 the leader logs the elapsed time once a second, and each voter keeps the earliest deadline that any entry implies. Every count is a lower bound, so no list reverts early. Time in which no leader logged anything is still lost to a voter that was also behind or down then.
- **Rejected:** the author's wall clock. A step would revert a list early, or prolong it without bound.
- **Tests:** `revert_counts_from_the_commit_on_a_voter_that_was_late_or_has_restarted` (simulation), `elapsed_time_of_one_revert_does_not_count_for_the_next`.
- **Case:** `late_follower_prolongs_fleet_revert`, also with `--pause`.
- **Cost:** a new command, and one entry a second while a revert is pending. It reaches no host.
