# A delayed placement undid an acknowledged rollback

- **Found by** an independent tester, a model.
- **Symptom.** A move was rolled back with 200. Its delayed `place` then opened the gate on the other host.
- **Cause.** The rollback found the VM where it belonged and sent nothing, so the delayed step's epoch stayed valid.
- **Fix.** The journal records the VM's state for which a step is sent. A writer that finds the VM still in that state gives it a new epoch. See [placements](../neutron-driver-placements.md).
- **Rejected.** That file compares a source revision for placements, and using up the step's idempotency key.
- **Tests.** `test_late_step_does_not_undo_a_rollback`, for `place`, `unplace`, a staging and an abort; `test_refused_staging_fails_at_once_and_leaves_the_gate_alone`.
- **Case.** `late_placement_undoes_rebinding`, also with `--unbound`.
- **Cost.** A rollback that overtakes an unanswered step closes the guest's gate for a moment.
