# A repeat ran its hook for an aborted epoch

- **Found by** an independent tester, a model.
- **Symptom.** The hook moved the guest, its cutover was refused, and the gate stayed on the source.
- **Cause.** The repeat checked the staging before it waited for the earlier hook's lock. The earlier command released that lock before its abort.
- **Fix.** A command takes the lock before it acts on the migration, and holds it until its cutover or abort has returned. It reads the staging again directly before each hook, and runs none after a cutover. Only a `LockedHook` can run.
- **Rejected.** A lock for the VM alone: two clusters can have the same VM id.
- **Tests.** `repeat_that_has_waited_for_another_command_runs_no_hook_for_its_aborted_epoch`.
- **Cases.** `waiting_repeat_runs_hook_after_abort`, also with `--vm-migrate`.
- **Cost.** One more read for each hook.
