# A voter never rejoined

**Found by** the independent store tester, a model. It happened with a damaged snapshot on the leader, a slow disk, or an unreadable sector.

**Cause.** The leader sent its snapshot unverified, and never replaced it. A promotion allowed one election timeout to reach the commit index. `EIO` on a read was fatal at every start.

**Fix.** The leader verifies the file as it sends it, and builds a new one on a failure. A promotion allows 1.5 s. An unreadable page counts as damage, and as a possible loss of
the next entry, so that a majority with such pages stops instead of recovering without it.

**Tests.** `a_leader_replaces_its_damaged_snapshot_for_a_voter_that_needs_it`, `a_rebooted_voter_whose_disk_is_slower_than_the_election_timeout_is_admitted_under_load`,
`a_voter_with_an_unreadable_sector_rejoins`, `a_single_voter_with_an_unreadable_log_needs_an_operator`. Cases: `leader_snapshot_damage_blocks_rejoin`, `slow_disk_never_readmitted`, `unreadable_sector_blocks_rejoin`.

**Cost.** A checksum for each transfer. A node that stays over 1.5 s behind is still not promoted under load.
