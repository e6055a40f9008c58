# The store did not record whether a placement's gate had opened

- **Found by** the independent tester of the repairs, and by the developers of the fixes for bugs 32 and 108; all are models.
- **Symptom.** After the VM had moved on, the repeat of a confirmed placement got 409 `superseded`, and `/v1/changes` gave 200 for a superseded one.
  A repeated `host evacuate --cold` exited with 0 while no host forwarded, and a cutover that had succeeded long ago failed the evacuation of its source.
- **Cause.** Each answer was derived from the VM's present grants and the leader's present reports.
- **Fix.** Each placement, preparation, cutover and abort adds a pending row, with the hosts that the VM has left. The leader watches it, and logs the outcomes of one tick in one entry.
  A success removes the row, so the state holds only pending writes and the last 100,000 failed ones. The answer is 409 `outcome-unknown` up to the newest evicted revision, and for a revoked
  write that an earlier leader may have confirmed. `host evacuate` waits until no pending row has left its source.
  A 200 can now describe the past, so the QEMU driver and a resumed hook read the VM before they act on one.
- **Rejected.** Logging the outcome before the 200 would never be unknown, but would add a commit to each switchover through the store.
- **Tests.** protocol `placement_outcomes`, `superseded_placement_is_found_after_its_grant_is_removed`, cli `placements`. The simulation checks each logged outcome against the gates and the callers' answers.
- **Cases.** `late_repeat_of_placement_is_refused`, `repeated_cold_evacuation_skips_target_gate`, `old_cutover_fails_evacuation_of_former_source`.
- **Cost.** A new command and two snapshot records. At most one entry for each write, and 40 new ones a second; none for a bulk load. The driver reads the VM after each decision.
  A placement from before feature level 3 has no row, and is answered as before.
