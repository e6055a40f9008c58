# A subnet changed its ports' addresses without the driver

- **Found by** an independent tester, a model.
- **Symptom.** After a SLAAC subnet's deletion, its ports still sent from their addresses, and remote-group rules admitted those. After its creation, the new addresses were dropped. Both lasted until the comparison.
- **Cause.** Neutron deletes the allocations without a port event, and announces new ones with an update whose body names no field. The driver read events and bodies.
- **Fix.** The driver [follows rows](../neutron-driver-follows-rows.md): it compares each port's grants before and after the transaction, and revokes the removed ones first.
- **Rejected.** A handler for subnet events would have left the next side effect open.
- **Tests.** `test_subnet_changes_the_addresses_of_its_ports`, and the random test.
- **Case.** `deleted_subnet_keeps_port_address`, also with `--create`.
- **Cost.** Such a request writes each port of the subnet, eight at a time, before it answers.
