# A port's former host forwarded while the store refused its new host

- **Found by** an independent tester, a model.
- **Symptom.** A port was bound to a cordoned host. The answer was 503, Neutron showed the new host, and the former host kept forwarding.
- **Cause.** After a refusal the driver removed the extra grants of policies, address sets and VMs, but did nothing for a placement.
- **Fix.** After any refusal, the request or the worker removes the VM from a host that its binding lacks (`plan_removal`). The placement stays pending.
- **Rejected.** Failing the binding to a cordoned host: it misses `host-full`, a binding during an outage and a concurrent cordon, and it would unbind the ports that may stay on that host.
- **Tests.** `test_refused_placement_closes_the_former_gate`.
- **Case.** `refused_placement_keeps_former_gate_open`.
- **Cost.** The port forwards nowhere until the store accepts a binding. If its former host is cordoned too, a return there needs `host uncordon`.
