# Voters that return with old disks

## Problem

Raft assumes that a voter remembers its vote and its acknowledged entries. A restored disk image, a replaced disk or a truncated log breaks that, and looks healthy.
A voter that forgot an entry and a voter that never had it are a majority of three, and can elect a leader without it.

## Options

| Option | Why not |
|---|---|
| Trust any disk that opens | The first row of the table below: histories diverge |
| openraft's `allow_log_reversion` | It refills the log, but the node votes meanwhile |
| Always rejoin under a new Raft id | Restarting all processes, or one of a cluster that already has a node down, would need every voter |
| Always ask all voters | One dead voter would block every restart |

So there are three paths, described in `docs/store.md`: a mark in memory, a new id, and recovery with all voters.

## Decisions

- **The disk holds no Raft id.** Any intact disk is a valid Raft state for any id; the id only says whose promises it keeps. The mark names the id, and in recovery
  the most advanced membership does. So a rejoining node keeps its log, and can return to its old id if the other voters fail before it is promoted.
- **The mark names an entry, and the disk must contain it.** Comparing log ids is wrong: an old disk can hold a longer tail of a newer term that was later truncated.
- **Recovery does not copy logs.** Each node resumes with a required log id, the end of the most advanced voter's log. Until its own log gets there it does not
  campaign, ignores candidates below it, and has no mark. Raft's election and replication do the rest.
- **Recovery adopts the highest term plus one, voting for nobody.** The extra term deposes a surviving leader that still counts the node's lost entries. A vote for
  nobody is not raised again, or nodes that recover together would outbid each other.
- **Recovery needs no count of the admitted voters.** It starts whenever there is no leader and every voter answers. Its safety rests only on those answers, and it
  cannot wait forever for a majority that exists on paper.
- **Two equal rounds of reports.** In one round, an entry could move from a node not yet asked to one already asked, and then be lost at its source.
- **A single voter also waits for its configured peers.** Nobody else could tell it that its disk predates the cluster's growth.
- **A proven loss stops the node.** If marks or damaged logs show that a majority held an entry that no voter has, continuing is the operator's decision.

## Each rule, removed in turn

Each row was a change to the source, run against the tests of `crates/consensus`. The last column names one test that failed.

| Rule removed | Failure | Test |
|---|---|---|
| A disk without a mark is not trusted | Histories differ | `a_leader_that_counts_on_lost_entries_is_deposed` |
| The disk must hold the marked entry | A stale majority elects | `a_voter_that_lost_entries_forms_no_majority` |
| That very entry, not a greater log id | Old disk admitted | `the_mark_rejects_a_log_that_is_longer_but_lacks_the_marked_entry` |
| The disk must hold the marked vote | Two votes in one term | `a_disk_that_lacks_only_a_vote_does_not_vote_twice_in_that_term` |
| The mark is updated before the reply | Old disk admitted | `a_flipped_bit_never_loses_an_entry_silently` |
| The mark covers an installed snapshot | Old disk admitted | `the_mark_covers_a_snapshot_when_its_installation_returns` |
| A reboot voids the mark | Mark accepted | `a_mark_of_another_boot_is_void` |
| No mark before admission | A stale majority elects | `only_the_most_advanced_log_can_win` |
| Rejoin under a new id | Old id in use | `a_voter_that_lost_entries_rejoins_under_a_new_id` |
| No answer for another Raft id | Vote granted | `requests_for_another_cluster_or_raft_id_get_no_answer` |
| Keep the old log while rejoining | Acknowledged entry lost | `a_node_whose_rejoin_is_interrupted_resumes_its_old_id` |
| Return to the old id | No recovery | The same |
| Wait for all voters, not a majority | Leader without them | `recovery_from_a_total_power_loss_waits_for_every_voter` |
| Two equal rounds | Recovery starts | `recovery_needs_two_equal_rounds` |
| Adopt the highest vote | Two votes in one term | `a_disk_that_lacks_only_a_vote_does_not_vote_twice_in_that_term` |
| In the next term | Wrong vote adopted | `voters_are_counted_by_name_in_the_most_advanced_log` |
| Ignore lagging candidates | A stale majority elects | `a_recovering_voter_neither_elects_nor_is_elected_by_an_admitted_voter_that_lags` |
| Do not campaign while recovering | A stale majority elects | The same |
| Refuse transfers while recovering | Transfer accepted | `a_recovering_voter_ignores_lagging_candidates_and_transfers` |
| A proven loss needs an operator | The node continues | `a_proven_loss_of_committed_entries_needs_an_operator` |
| A single voter waits for its peers | It leads alone | `a_disk_from_before_the_cluster_grew_does_not_lead_alone` |
| An empty disk starts no cluster | It starts Raft, which fails | `empty_disks_never_start_a_cluster` (second attempt) |
| Cluster id in Raft requests | Vote granted | `requests_for_another_cluster_or_raft_id_get_no_answer` |
| Cluster id in reports | No recovery | `a_peer_of_another_cluster_does_not_affect_recovery` (second attempt) |
| Entry checksums | Unreadable entry kept | `a_flipped_bit_never_loses_an_entry_silently` |
| Record sequence numbers | Spliced log | `a_segment_that_lacks_a_truncation_does_not_join_the_next` (second attempt) |
| The torn tail is erased | Stale records remain | `the_rest_of_a_torn_batch_does_not_reappear` (second attempt) |
| Snapshot checksum | A stale majority elects | `a_voter_that_lost_entries_forms_no_majority` |
| Acknowledge only after the write | Early commit | `nothing_commits_before_a_majority_has_synchronized_it` |
| Pre-vote | Term raised | `an_isolated_or_restarted_node_does_not_raise_its_term` |
| Step down without a majority | A proposal hangs | `an_isolated_leader_confirms_nothing_and_its_entries_are_replaced` |
| Hand over on a stalled disk | It keeps leading | `a_leader_with_a_stalled_disk_commits_and_then_hands_over` |

Four changes survived the first attempt, and the tests were extended. One of them showed that the check for "no store leads" also passed when the stores had crashed.

## Defects of openraft 0.10.2

| Defect | Workaround | Test that fails without it |
|---|---|---|
| An unsynchronized vote or log is trusted after a restart | Synchronize on open, and drop the log's cached pages | None: a process cannot lose the page cache. `strace` shows the calls before the first read |
| A late build replaces a newer snapshot | Publish by index | `a_late_or_failed_build_does_not_replace_the_snapshot` |
| Gaps are checked only in debug builds | Check on append and on open | `an_append_that_leaves_a_gap_is_refused`, `a_snapshot_that_is_older_than_the_first_segment_leaves_no_gap` |
| A conflicting tail survives recovery | Drop it on open | `a_tail_that_conflicts_with_the_snapshot_is_dropped_on_open` |
| A shorter tail of a newer term survives installation | Truncate it first, with an append request that conflicts | `a_snapshot_replaces_a_conflicting_tail_of_newer_terms` |
| A restarted leader skips the pre-vote | `enable_leader_restore` off | `an_isolated_or_restarted_node_does_not_raise_its_term` |

For the same reason as in the first row, no test here would notice a missing `fdatasync` call itself. That needs a real loss of power.

## What the tests found

- A node without any membership counted as admitted, because it was in "every" voter set of none.
- A rejoin that was overtaken by recovery left its new id in the membership as a learner for good. Random fault sequences found it.
- A removed voter never learned of its removal, since the leader stops replicating to it first. It now takes that from the leader's report.

`EPOCHWALL_TEST_SEEDS=FIRST..END` runs more random sequences, each with 20 faults on three or five voters. After these fixes, 710 runs lost no acknowledged entry and
gave no stale read or confirmation. One run before the fixes committed nothing for 60 s. Its process still ran the clusters of earlier seeds, a defect of the test; the
cause was not established, and it has not recurred.
