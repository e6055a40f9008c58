# A very slow follower blocks the replacement of a witness

**Found by** the independent tester of the repairs, a model.

**Symptom.** With one follower at 1.6 s or more for each `fdatasync`, under writes, a dead witness was not replaced in 60 s. Release 0.2 replaced it.

**Cause.** The fix of bug 5 installs a set only once every voter has stored its announcement. The announcement was retired after one lease, before such a follower had stored it. And above 2 s,
the follower's replies come after the append stream's timeout, so its matched index stands still.

**Fix.** The announcement of the chosen members stays while it waits for a voter. The leader also asks a voter that lags for 250 ms to answer once the entry is durable (`SynchronizeEntry`).

**Tried and failed.** The first change alone passed the case, and failed with 4 s for each `fdatasync`.

**Tests.** `an_announcement_outlasts_a_voter_that_takes_longer_than_a_lease_to_store_it`, `a_voter_confirms_a_durable_entry_outside_its_append_stream`,
`the_wait_for_every_voter_ends_although_a_matched_index_stands_still`.

**Cases.** `slow_follower_blocks_witness_replacement --slower`, also with `--slowest`.

**Cost.** One new Raft request. The replacement takes a few of that follower's synchronizations longer.
