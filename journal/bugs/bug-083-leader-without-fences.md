# A leader without witnesses, or with frequent stalls, waited out no host

**Found by** the independent lease tester, a model. One dead or cut-off host blocked changes without limit.

**Cause.** A handover considered only relays. Each stall of 100 ms restarted a grace period of 2 s.

**Fix.** From feature level 3, a store node's pings also say whether it hears the registered witnesses (`Reach`), and a leader that does not hands over. Only a stall of 1 s restarts the grace period. Counting unregistered witnesses too, tried first, handed over to a follower with a stale table.

**Tests.** `leader_that_is_cut_off_from_the_witnesses_hands_over`, `leader_stays_when_no_store_node_hears_the_witnesses`, `leader_that_stalls_briefly_and_often_waits_out_a_host_that_still_renews`. Cases: `leader_without_witnesses_blocks_changes`, `leader_stalls_suppress_floors`.

**Cost.** An election. The `relay_count` of a ping has a new encoding at level 3.
