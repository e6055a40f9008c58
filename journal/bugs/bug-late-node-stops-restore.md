# A late node made an operator repeat a restore

- **Found by** the independent testers of [bug 79's fix](bug-079-restore-after-clock-step.md) and of the [skip](bug-lost-revision-reported-as-enforced.md), both models.
- **Symptom.** A wrong wall clock, at an earlier restore or at a recovery, had issued revisions beyond a restore's id. A host that showed one after 30 s stopped the store, which had to be restored again.
- **Cause.** Histories are ordered by the wall clock, so such a position can also be of a newer restore. Only the first leader's first 30 s excluded that.
- **Fix.** A restore that has never served begins again whenever it is known not to be replaced. That is known if the position is of a history that it descends from. Otherwise the store still stops, durably, and names a
  `cluster fence-witnesses` command, which logs `RestartHistory`. The command's id is that of the new history's unlisted set, so that neither a repeat nor the attestation for absent hosts can stand for another.
- **Rejected.** A suspension in the leader's memory: the next leader would forget the proof. An automatic rule for two restores of one backup: a clock step and a newer restore leave the same state on every node.
- **Tests.** `a_restore_moves_beyond_the_revisions_of_its_source_*`, `an_attestation_restarts_a_stopped_restore_only_*`, `an_attestation_restarts_a_restore_that_a_late_host_has_stopped`.
- **Cases.** `clock_step_at_recovery_stops_later_restore`, which now allows for the new history's 30 s, and `late_host_stops_restore_after_clock_step`, which now runs the command.
- **Cost.** Another 30 s before the store serves.
- **Still open** (`--served`). A store that has served has issued the other history's epochs again, and its own hosts hold leases. It stops, and needs a restore. Beginning again in place was not attempted.
