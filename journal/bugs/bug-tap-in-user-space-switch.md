# A TAP in a user-space switch counted as filtered

- **Found by** an independent tester, a model.
- **Symptom.** `port attach` and `port plug` succeeded, the state was `open`, and the switch delivered the frames of a VM without
  rules.
- **Cause.** Such a member has no master, and only a plug into that same switch asked its database.
- **Fix.** Both commands refuse an interface that has the switch's packet socket, and the agent keeps one down that gets it later;
  see [the supervision of ports](../port-supervision.md).
- **Rejected.** Refusing any packet socket, which `tcpdump` and DHCP clients have too. Giving the agent access to the switch.
- **Tests.** Cases: `port_accepts_tap_in_user_space_switch`, also with `--plug`, and `plug_loses_member_settings --open-vswitch`.
- **Cost.** The check needs the kernel's `CONFIG_PACKET_DIAG`, which Debian has.
