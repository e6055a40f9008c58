# A VM's new tenant read the previous tenant's drops

- **Found by** the independent API tester, a model.
- **Symptom.** After a `PUT` changed `tenant`, `/drops` showed the new tenant the old one's packet headers and policy id.
- **Cause.** The host keeps its log across the change, and the API hid only rule ids.
- **Fix.** At level 3 the state records the revision of a VM's last change of tenant, and a tenant gets only the drops under that
  version or a later one. The API also checks the tenant again after the host has answered.
- **Tests.** `new_tenant_of_a_vm_reads_only_its_own_drops`. Case: `drops_leak_after_tenant_change`.
- **Cost.** One row for each VM that has changed its tenant.

**The counts** continued across the change as well. The agent now restarts a VM's figures when its view has another tenant, and
forgets those from earlier hosts. The new tenant's query names that tenant, so a host that has not applied the change gives no figures.
Tests: `new_tenant_of_a_vm_reads_only_its_own_counters`, `host_that_lacks_a_change_of_tenant_reports_no_counters_to_the_new_one`.
Case: `counters_leak_after_tenant_change`. Cost: the operator's `vm drops` restarts too (the agent's local counters do not), and the
new tenant gets 502 from an agent of release 0.2.
