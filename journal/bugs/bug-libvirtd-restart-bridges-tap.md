# A restart of libvirtd put an adopted TAP back on its bridge

- **Found by** an independent tester, a model.
- **Symptom.** On a user-space switch, denied and spoofed frames passed in the state `open`. On a Linux bridge, the agent's next
  start refused the port for good.
- **Cause.** Membership was checked only at the plug, and a reattachment repeated the checks for an unknown interface.
- **Fix.** The agent takes the TAP off a Linux bridge, and keeps it down while a user-space switch reads it. The libvirt service
  deletes it from the switch that `port plug` has used, after which the agent sets it up. A known interface is attached again
  without those checks. See [the supervision of ports](../port-supervision.md).
- **Rejected.** The hook `reconnect`: its failure kills the guest, and os-vif adds ports without libvirt.
- **Tests.** Cases: `libvirtd_restart_bridges_adopted_tap`, also with `--open-vswitch`, and `changed_port_is_not_repaired`.
- **Cost.** The guest loses its frames until the service has acted. A user-space switch reads the TAP from its addition until the
  agent's reaction, because its socket precedes every filter.
