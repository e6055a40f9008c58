# A detached source port left the guest's link down

- **Found by** a developer, a model, by reading. Another reproduced it.
- **Symptom.** After `port detach` of a vhost-user port on the source during the copy, `vm migrate` exited with 0, and the guest did not answer.
- **Cause.** QEMU sets the link down, and that state migrates. The driver [raised it](bug-093-vhost-user-link-down.md) only after a failed handoff.
- **Fix.** After a handoff, the driver asks the source QEMU for its back ends. If one is disconnected, it raises each connected link of the target whose back end is not
  connected on the source. If the source does not answer, it raises all of them.
- **Tests.** `link_whose_back_end_is_disconnected_on_the_source_is_raised`. Case: `source_port_detach_lowers_link`.
- **Cost.** One more QMP command while the guest is paused, and two with vhost-user NICs. A port that is attached again between the end of the copy and that command is missed.

**Still open** (an independent tester of this fix, a model). A port that is attached again before a repeat looks connected, so the driver takes the link for one that its owner set down. Raising every link in a repeat
would undo such an owner's command; no fix was built. Expected to fail: `reattached_source_port_lowers_link`.
