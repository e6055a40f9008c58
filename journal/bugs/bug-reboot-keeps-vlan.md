# After a reboot, a reused id joined another tenant's VLAN

- **Found by** an independent tester, a model.
- **Symptom.** A new VM that was plugged without `--vlan` or `--iface-id` got those of a deleted VM with its id.
- **Cause.** The switch's record outlives a reboot, and `--may-exist add-port` kept it.
- **Fix.** A plug deletes the record before it creates the pair, and marks its own as transient. The record also names the options
  that have set its values, and a plug of an existing pair is refused without them.
- **Rejected.** Clearing every value that the command lacks: Neutron's agent sets the tag itself, and an accidental repeat would
  turn an access port into a trunk.
- **Tests.** Cases: `reboot_keeps_vlan_of_deleted_vm`, also with `--iface-id`, and `plug_loses_member_settings --open-vswitch`.
- **Cost.** A repeat needs the `--vlan` and `--iface-id` options of the first command.
