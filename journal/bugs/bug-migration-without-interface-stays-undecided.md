# The hosts ignored the migration of a domain without an interface

- **Found by** an independent tester, a model.
- **Symptom.** The gate stayed on the source, and a NIC that was attached later had no traffic.
- **Cause.** A domain's VMs were only those of its ports.
- **Fix.** A domain without a port has the VM that its name or UUID names, if the host has one.
- **Rejected.** Using the name beside the ports: a platform that makes a VM of each port may give a domain the id of an unrelated VM.
- **Tests.** `domain_without_a_port_has_the_vms_that_it_names`.
- **Cases.** `migration_without_interface_stays_undecided`.
- **Cost.** Such a domain must be staged, like any other, and its incoming migration waits for the agent's session.
