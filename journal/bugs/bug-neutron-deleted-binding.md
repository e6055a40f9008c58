# A deleted binding left its gate open

- **Found by** an independent tester, a model.
- **Symptom.** After the deletion of a port's active binding, the host kept forwarding. A port whose `device_owner` became `network:other` and changed back had no host.
- **Cause.** `delete_port_binding` calls no driver, and the driver marked a placement only in a port's update.
- **Fix.** The driver [follows rows](../neutron-driver-follows-rows.md) of `ml2_port_bindings`. A deleted binding is a revocation: the VM is unplaced before the commit, so the 404 of a repeat is an acknowledgement.
- **Rejected.** Unplacing after the commit: after a 503, the repeat gets 404 before any driver runs.
- **Tests.** `test_deleted_binding_is_revoked_while_neutron_still_shows_it`, `test_vm_keeps_its_operator_policies_and_its_host_while_its_port_exists`, and the random test.
- **Case.** `deleted_binding_keeps_gate_open`, also with `--device-owner`.
- **Cost.** Deleting an active binding gets 503 during an outage.
