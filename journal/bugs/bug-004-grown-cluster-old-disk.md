# The first voter of a grown cluster led alone from an old disk

**Found by** the independent store tester, a model. Two leaders acknowledged writes, and the replicas diverged.

**Cause.** With a disk from before the growth, only `--stores` can tell a node of the other voters, and nothing checked that list. Later, openraft took each index that the node had
committed for a match with the real leader's log.

**Fix.** `add-voter` refuses unless every voter that answers lists the new node, and a majority answers. A node exits if its leader sends an entry that conflicts with its last applied one.

**Tests.** `a_node_is_added_only_once_every_running_voter_lists_it` and `a_node_stops_if_its_leader_lacks_an_entry_that_it_has_applied`. Case: `grown_cluster_old_disk_split_brain`, which now
extends the list when it is refused.

**Cost.** Adding a voter needs a rolling restart first. A cluster that has already grown needs its lists corrected. If the configuration is rolled back together with the disk,
an isolated node holds no evidence of the growth, and no check on it can help.
