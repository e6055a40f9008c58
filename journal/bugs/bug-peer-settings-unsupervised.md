# A deleted bridge still led some ports to the host's stack

- **Found by** an independent tester, a model.
- **Symptom.** While its bridge was deleted, a guest reached the host's management address if release 0.4 had plugged the port, or
  if `sysctl` had cleared `rp_filter`.
- **Cause.** Only `port plug` turned ARP and IPv6 off and `rp_filter` on for the uplink's peer.
- **Fix.** The three settings belong to the description of a correct port. The agent checks them at its start, and subscribes to
  the kernel's notifications of their changes.
- **Rejected.** Repairing them only once the bridge is gone, which leaves a window at each deletion.
- **Tests.** Case: `deleted_bridge_opens_host_stack`, also with `--sysctl`.
- **Cost.** Two reads of `/proc/sys` for each check of a port. A setting that is cleared while no agent runs stays so until the
  next start.
