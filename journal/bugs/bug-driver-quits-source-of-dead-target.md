# `vm migrate` quit the source although the target had died

- **Found by** the independent clients tester, a model.
- **Symptom.** The target QEMU died during the handoff. The driver quit the source, and the VM was lost.
- **Cause.** Its last contact with the target came before the handoff.
- **Fix.** It reads the target's state again before a cutover, and just before it quits the source. A target that dies in the one round trip
  that remains is lost as one that dies just after `cont` is. Resuming the target first would need the store during every pause.
  Two of the tester's leads are fixed with it: a repeat checks the target's ports, and a refusal after the copy no longer exits with 4, "nothing changed".
- **Tests.** `source_is_not_quit_if_the_target_dies_during_the_handoff`, `repeat_rolls_back_if_the_port_of_the_target_is_dead`.
- **Cases.** `driver_quits_source_of_dead_target`.
- **Cost.** Two QMP round trips while the guest is paused.
