# An uncommitted tail made a lost revision count as enforced

- **Found by** the independent tester of the [skip](bug-lost-revision-reported-as-enforced.md), a model.
- **Symptom.** A cut-off leader's uncommitted entries survived the other voters' disks. They committed with the revisions that the next leader's lost writes had, and
  `/v1/changes` reported those as enforced.
- **Cause.** The skipped range started after the surviving log, as if all of that had committed before the recovery.
- **Fix.** The range starts after the last entry that is proven committed. The admission gives one proof: a majority of the disks holds the entry, and has reached the log's last term.
  If that term's only entry is on one disk, as when the voters stop one after another, the term before it counts.
  The snapshot and each `Acknowledge` give another, for when a majority is empty. The leader puts the greater into `SkipRevisionsAfter`. The next entry is exempt, because where two logs
  first differ, the lost one has a term's blank entry. With intact disks, every answered write is on a majority, so it keeps its 200.
  A write whose result is in the range, which is a repeat or a no-op, waits even with `wait=false`, and the command line then does not ask `/v1/changes`.
- **Tried and failed.** Starting the range at the oldest unacknowledged change: the case still failed, and a surviving change got 410 after a plain power loss.
- **Rejected.** Widening the range only for empty disks misses disks that roll back. Giving a repeat a new revision would make it differ from the version that it wrote.
- **Tests.** `a_skip_covers_the_entries_that_neither_the_disks_nor_the_log_prove_committed`, `the_log_tail_starts_after_*`, `a_recovery_reports_a_log_tail_only_*`, and `recovered_revisions` on real processes.
- **Case.** `uncommitted_tail_confirms_lost_revision`, also with `--rollback`. It now has a long election timeout, and requires that the revisions collide.
- **Cost.** A command at level 3. `/v1/changes` answers 410 for a surviving write that is not proven committed. After the loss of a majority's disks, or a power loss during repeated elections or
  a recovery, that is every write since the last logged acknowledgement or snapshot. The skip can wait for the other voters' answers, for at most their timeout.
- **Versions** of the surviving entries: see [the next bug](bug-lost-version-matches-surviving-write.md).
