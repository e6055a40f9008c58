# A revision that every disk had lost was reported as enforced

- **Found by** the independent store tester, a model, from reading; reproduced by the developer of the API, a model.
- **Symptom.** A revocation was committed while its host was down. Every voter returned with an older disk. `/v1/changes/{revision}` then
  answered `enforced`, while the revoked rule was in force.
- **Cause.** A recovery that no node can prove incomplete continued the log, and issued its revisions again, and so its versions and
  epochs. The request names no era.
- **Fix.** The leader of a new era logs `SkipRevisions` at its first tick, and does not verify the era before that. The skipped range
  gets 410. A skip equals that many empty entries, so the eras' ends detect lost entries as before. The target is half of the history's
  age in microseconds. That exceeds a skip which a second rollback to the same disks has lost, stays behind the id of a later restore,
  and is exact as a double. With a wall clock that is behind, the jump is a restore's, 2^40 to 2^41, in a first history.
- **Rejected.** A fixed jump repeats after a second rollback. A multiple of the era exceeds 2^53. The wall clock itself would make every
  later restore depend on the skew between two machines. Skipping at the verification would give 410 to each write that an operator
  makes during the suspension.
- **Tests.** `lineage::skips`, `a_token_after_a_skip_counts_as_unapplied_until_its_own_entry`, and a check at each verification in the
  simulation. Case: `lost_revision_is_reported_as_enforced`.
- **Cost.** A command and a snapshot record at level 3. Revisions jump after every power loss of a majority.
- **Not covered**, by reading. Level 2, where a node of 0.2 could not apply the command. A return to the image from before a history's
  first election, which starts no recovery; a host that knew the history stops that store. A wall clock that is set back so that the
  target falls among the lost revisions, a window of 2 µs for each lost entry.

The independent tester of this fix, a model, found five more faults. Each heading names the case.

**`write_waiting_for_recovery_is_reported_as_lost`** (a regression; fixed). A cordon that waited across a power loss was confirmed, and its
revision then got 410. Writes under `/v1/hosts` and `/v1/cluster` bypass the suspension, and committed between the election and the skip.
They now wait for the skip. Test: `a_host_write_that_waits_for_a_recovery_*`. Cost: up to one tick, and a read barrier for each such write during a suspension.

**`early_initial_clock_makes_recovery_look_like_restore`** (a regression; fixed). After `store init` in 1970, a skip took the revision beyond
the history's id, which the API took for a restore: every earlier revision got 410. `is_restored_history` now compares the revision before
the first skip. Test: `a_skip_beyond_the_id_of_a_first_history_is_no_restore`.

**`recovery_reuses_audit_sequences`** (fixed). The skip advanced only the revision, so an exporter's cursor hid as many later records as were
lost. It now advances the sequence by as much. It reports no gap, because `--fail-on-gap` would then fail at each plain power loss; only a reader
[beyond the surviving records](bug-audit-copy-keeps-lost-records.md) gets one. Test: `a_skip_advances_the_audit_sequence_and_reports_no_gap`.

**`clock_step_at_recovery_stops_later_restore`** (a regression; narrowed, and [later fixed](bug-late-node-stops-restore.md)). A restored history's revisions count microseconds, so
the jump for a clock that is behind put them 12 to 25 days ahead of the time, and a restore in that period could stop. That jump is now 2^31
to 2^32 there, at most 72 minutes. Test: `a_skip_with_an_early_clock_stays_behind_a_restore_two_hours_later`. The case restores within
seconds, and still failed. A jump that small would not exceed the lost revisions, which trades a stop for a wrong answer. A clock that is ahead
is not bounded: a limit would keep a skip from exceeding an earlier, lost one. Cost: with a clock that is behind, a skip exceeds a lost
skip only if that was shorter than its own jump.

**`uncommitted_tail_confirms_lost_revision`** (fixed). It has [its own file](bug-uncommitted-tail-confirms-lost-revision.md).
