# A repeated `vm migrate` resumed a stale copy

- **Found by** the independent migration tester, a model.
- **Symptom.** Two copies ran on one disk, or an old copy overwrote newer data, and the command exited with 0.
- **Cause.** The driver resumed any loaded QEMU once the VM was placed on the target's host. Nothing tied that QEMU to an epoch, and a cold placement counted as the cutover.
- **Fix.** Both QEMUs are tagged with the VM and the staged epoch before the copy, and are resumed or quit only if the tag names the VM's `current_migration`.
  A tag alone is not enough: two copies under one epoch would share it, so a second copy aborts that epoch and stages another. At level 3 a placement
  cannot decide a migration. A target that was seen running is tagged so, and a repeat no longer resumes a VM that its owner has paused.
- **Tests.** `target_of_an_earlier_migration_is_not_resumed`, `source_of_an_earlier_migration_is_not_resumed`, `second_copy_gets_a_new_epoch`, `repeat_does_not_resume_a_vm_that_its_owner_has_paused`.
- **Cases.** `repeated_command_runs_second_copy`, `stale_target_resumes_after_cold_evacuation`.
- **Cost.** A few QMP commands, none of them during a plain switchover. A migration that release 0.2 began, or that a restore has renumbered, is not continued.
