# An evacuation moved a VM that had left its source, and could not be repeated

- **Found by** the independent leads and migration testers, all models.
- **Symptom.** A running VM on another host lost its gate. After a signal, every repeat got 409, and moved VMs had no network.
- **Cause.** A preparation had no expected epoch. The command had no signal handling, and ignored undecided migrations.
- **Fix.** The appended command `PrepareMigrationAtEpoch` compares the epoch; below level 3 the API does. After a signal, the moves in progress finish. A repeat continues undecided migrations, and never aborts one.
- **Tests.** `preparation_at_an_earlier_epoch_is_refused`, `evacuation_leaves_a_vm_that_was_placed_elsewhere_meanwhile`, `signal_does_not_keep_a_moved_vm_from_its_cutover`, `failed_hook_aborts_nothing_after_the_release`.
- **Cases.** `evacuation_moves_vm_that_left_source`, `evacuation_cannot_be_repeated`.
- **Cost.** One log command. A hook can run again for a VM that it has already moved.
