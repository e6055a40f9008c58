# One port interrupted the creation of a SLAAC subnet

- **Found by** an independent tester, a model.
- **Symptom.** With a port of 256 addresses on the network, a new SLAAC subnet got 400 but was stored, and some ports of other projects had no address in it. Release 0.4 answered 201.
- **Cause.** Neutron commits the subnet, and then each port's address by itself. The driver validated the port in that later transaction.
- **Fix.** A transaction that only adds SLAAC addresses to a port is neither validated nor a revocation. It is enforced before the response, like any other addition.
- **Rejected.** Refusing the subnet before its commit: any member of a shared network could then block its owner.
- **Tests.** `test_no_port_interrupts_the_creation_of_a_slaac_subnet`, which also has a stored port in another project's remote group.
- **Case.** `refused_subnet_is_partly_stored`.
- **Cost.** A port that gets its 257th address in this way allows nothing, and is logged, until an address is removed.
