# Verdicts on consensus, recovery and restores

| Item | Verdict | Evidence |
|---|---|---|
| A rollback of every voter forgets a witness set | [Fixed](bug-total-rollback-forgets-witness-set.md). No fix exists if no listed host can hold a proof | Run: the case and its variants, and `rollback_model` |
| An initial image ignores added voters | [Fixed](bug-initial-image-ignores-added-voters.md) | Run |
| A restore from a lagging voter | [Fixed](bug-restore-from-lagging-voter.md) | Run |
| A very slow follower blocks a witness's replacement | [Fixed](bug-slower-follower-blocks-witness-replacement.md) | Run, with 2 s and 4 s for each `fdatasync` |
| Old hosts never join; an unused agent key stops a store without a placed VM | [Fixed](bug-old-hosts-never-join.md) in part: they join, and the key counts only in the first 30 s, for an empty store, or after a recovery | Run |
| Slow elections at a round trip of 70 ms | [Reproduced and fixed](bug-distant-voters-split-votes.md) | Run |
| `uncommitted_revocation_blocks_election` | No fix. The entry may be committed on the voter that is down, so the node that holds it must keep it. If that node accepted the other's vote, it would win, commit the entry, and cut that voter off. One revoked and one dead voter are two failures of three | Read. The case remains as an expected failure |
| `moved_witnesses_suspend_recovery` | No safe fix. A witness has no disk, so one that has moved looks like a replacement whose predecessor is cut off and still renews for a host with lost entries. The assumption of one process for each id and address allows that | Read. The case remains |
| A spare address in `--stores` drops traffic after a short power loss | No safe fix. The recovery waits for that address, so no leader registers the restarted witnesses. A spare address looks like a voter that only lost entries added, and which may now belong to a working majority. A witness that extended leases without a leader could outlast a fence that its predecessor confirmed to that majority | Run: the script exits with 1 with the spare address, and with 0 without. The rest is read |
| A host that was absent from a recovery can stop the store later | No fix without verifiable claims: an honest one must be believed however late it returns. Its first new session ends that, and so does the revocation of its certificate | Read |
| Recovery with 5 to 4 and 2 to 3 voters | Fixed with [bug 2](bug-002-recovery-trusts-uncommitted-removal.md) | Run: `the_first_entry_of_every_change_names_the_old_and_the_new_voters` |
| `FreeUpload` is proposed only once | Fixed separately: the proposal is now repeated | Read |
| A stalled follower gains a `.partial` file with each retry | Refuted for this release: a node receives at most two snapshots at once | Read: `receive_permits` |
| A snapshot transfer may never end on a slow link | True below 70 KB/s, where a chunk of 1 MiB exceeds its timeout of 15 s. Not changed: replication itself assumes 1 MiB/s | Read |
| An empty node waits for ever if another cluster answers first | [Fixed](bug-empty-node-joins-first-cluster.md) if it reaches both. One that reaches only the other cluster keeps that id until it restarts | Run: `an_empty_node_that_reaches_two_leaders_joins_neither`. The rest is read |
| No test on real processes drops unsynchronized writes | Still true; not attempted. `nothing_commits_before_a_majority_has_synchronized_it` covers it in one process | Read |
| `End` ignores the era | [Reproduced and fixed](bug-end-of-lost-session.md) | Run, in the leader's state machine |
| Handoffs ignore the era | Refuted. A source releases only after the target has stated its staged version on their link, so a handoff of a lost epoch reaches only a process that holds a lost entry itself. That process stops the store, or gives up its session and its VMs | Read |
