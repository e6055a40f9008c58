# An evacuation that was killed while it staged a recovered migration again forgot the target

- **Found by** a developer, a model, by reading; then reproduced on real processes.
- **Symptom.** The repeat gave the hook another target than the one that might run the VM.
- **Cause.** The command aborted the migration and then staged a new one. In between, nothing recorded the target. The QEMU driver did the same.
- **Fix.** A staging with `expected_epoch` replaces a recovered migration to the same target, in one entry (`RestageMigration`). The recovery has already given the source a new epoch, so no abort is needed.
- **Tests.** cli `recovered_migration_is_staged_again_without_an_abort`, protocol `restaging_replaces_only_*`, simulation `recovered_migration_is_staged_again_and_its_cutover_reverted`.
- **Cases.** `killed_restaging_forgets_target`.
- **Cost.** One appended command.
