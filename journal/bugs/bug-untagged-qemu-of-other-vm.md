# `vm migrate` moved the untagged QEMU of another VM

- **Found by** the developer of bug 30's fix, by reading, and reproduced by another developer; both are models.
- **Symptom.** With another VM's `--source-qmp`, that VM's memory ran on the named VM's disks, the named VM lost its network, and the exit code was 0. A wrong `--target-qmp` that awaited a copy was accepted too.
- **Cause.** Only a migration tags a QEMU, and nothing else tied one to a VM.
- **Fix.** Before a copy, both processes' MAC addresses are compared with the VM's, and their TAP names and socket paths with the agents' ports (hypervisor/src/identity.rs). With nothing to compare, the driver refuses.
  If there is no NIC and no port, the gate carries no traffic, and the two processes must have the same disk files.
- **Rejected.** `query-rx-filter` lists only virtio NICs. The current MAC address alone would let a guest block its evacuation by changing it, so the configured one counts too. A TAP's name alone is reused between hosts.
- **Tests.** hypervisor `identity`. The formats of `info network` and `info qtree` are those of QEMU 10.0.2, which the cases run.
- **Cases.** `wrong_source_socket_migrates_other_vm`, `wrong_socket_with_nic_migrates_other_vm`.
- **Cost.** Eight QMP and three other requests before the copy. A VM without a `mac` whose TAP is passed as a descriptor must declare one. Two VMs with one MAC address and such TAPs are still not told apart.
