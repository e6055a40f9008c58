# Voters that returned quickly with new addresses left the store suspended

- **Found by** an independent tester of the recovery fixes, a model. The [fix for a surviving leader](bug-surviving-leader-waits-for-moved-voters.md) was incomplete.
- **Symptom.** Two voters returned while the third still reported as their leader. The store then waited for their old witnesses, without limit.
- **Cause.** They had begun to join under new Raft ids, and only a node without a Raft instance recorded the vacated addresses.
- **Fix.** A node also records them when its recovery replaces such an instance.
- **Test.** `a_voter_that_had_begun_to_join_records_the_vacated_addresses`. **Case.** `quickly_moved_voters_suspend_recovery`.
- **Cost.** None.

The same condition had hidden the disks' proof of committed entries, so that enforced writes got 410 (`follower_restart_reports_committed_writes_as_lost`, from the same tester).
That was a regression of the [fix for uncommitted tails](bug-uncommitted-tail-confirms-lost-revision.md), and f96ee94 had removed it before the report. Only the case covers it.
