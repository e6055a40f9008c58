# A VM's new tenant read the previous tenant's drops

- **Found by** the independent API tester, a model.
- **Symptom.** After a `PUT` changed `tenant`, `/drops` showed the new tenant the old one's packet headers and policy id.
- **Cause.** The host keeps its log across the change, and the API hid only rule ids.
- **Fix.** At level 3 the state records the revision of a VM's last change of tenant, and a tenant gets only the drops under that
  version or a later one. The API also checks the tenant again after the host has answered.
- **Tests.** `new_tenant_of_a_vm_reads_only_its_own_drops`. Case: `drops_leak_after_tenant_change`.
- **Cost.** One row for each VM that has changed its tenant. The packet and connection counts still continue across the change.

**Still open.** The case `counters_leak_after_tenant_change` shows what remains, as an expected failure.
