# `vm migrate` moved a guest to a QEMU without its port, and misreported a paused one

- **Found by** two independent testers of the fixes, both models.
- **Symptom.** It exited with 0, and the guest had no network, if the target QEMU named another TAP, or if the port was detached before a repeat. A repeat also reported a paused guest as running.
- **Cause.** A back end was refused only if another VM owned it. A repeat expected no ports, and took the run state from the source, which was gone.
- **Fix.** The target QEMU must name its ports' TAPs if the source names its own. A repeat expects as many ports as the source has, and reads the target's run state.
- **Tests.** `target_qemu_on_another_tap_than_its_port_is_refused`, `repeat_rolls_back_if_the_port_of_the_target_was_detached`, `repeat_reports_the_run_state_of_the_target`.
  Cases: `migration_accepts_qemu_on_other_tap`, `repeated_migration_accepts_detached_port`, `repeated_migration_reports_paused_guest_as_running`.
- **Cost.** A repeat reads the VM and both port lists once more.
- **Open.** By reading: swapped TAPs of one VM, and a port that is replaced by one of another NIC during the copy, are not seen. Nor is a detached port if the source's agent is down at the repeat.
