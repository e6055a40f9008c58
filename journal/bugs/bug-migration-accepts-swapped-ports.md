# `vm migrate` accepted a NIC on another NIC's port

- **Found by** a developer, a model, by reading. Another reproduced both triggers.
- **Symptom.** The command exited with 0 and the guest did not answer, if the target QEMU had the TAPs of two NICs swapped, or if a port on the target was replaced by another NIC's during the copy.
- **Cause.** The driver compared sets of back ends before the copy, and numbers of ports after it.
- **Fix.** Before the copy, each device must use the same NIC's port on both hosts. After it, each NIC must still have its port, with the same back end if this run saw it.
- **Tests.** `target_qemu_with_swapped_taps_is_refused`, `port_that_is_replaced_during_the_copy_causes_a_rollback`. Case: `migration_accepts_swapped_ports`, also with `--replace`.
- **Cost.** None. A device is not compared if its TAP is a file descriptor, or its id or MAC address differs between the two processes.
