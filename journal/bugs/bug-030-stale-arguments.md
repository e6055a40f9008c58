# `vm migrate` quit another VM's QEMU, or moved the gate, on stale arguments

- **Found by** the independent migration and leads testers, all models.
- **Symptom.** A wrong `--target-qmp` ended that QEMU. A stale `--to` placed the VM on a host where it did not run.
- **Cause.** Every unforeseen pair of states was rolled back as an interrupted migration, to whichever host `--source-agent` named.
- **Fix.** A QEMU without the migration's tag is left alone. Only a tagged, running source gets the gate back after a cutover, on the source host that the store recorded.
- **Tests.** `qemu_of_another_vm_is_not_quit`, `untagged_source_does_not_get_the_gate_back`.
- **Cases.** `wrong_target_socket_quits_other_vm`, `wrong_arguments_move_gate`.
- **Cost.** None. [A QEMU that was never tagged](bug-untagged-qemu-of-other-vm.md) is checked separately.
