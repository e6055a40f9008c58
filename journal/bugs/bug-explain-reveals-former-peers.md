# `explain` confirmed guesses of a former tenant's peers

- **Found by** an independent tester, a model.
- **Symptom.** The new tenant got another reason for a reply to exactly the former tenant's peer.
- **Cause.** The query for one connection did not say whose it was, unlike those for lists.
- **Fix.** It names the tenant. The host answers only for a gate of that tenant, and skips the entries from before the change. A host below feature level 5 is not asked about a VM that has changed its tenant.
- **Tests.** `next_tenant_of_a_vm_sees_no_connection_or_hit_of_the_previous_one`.
- **Cases.** `explain_reveals_former_tenant_peers`, also with `--tcp`.
- **Cost.** A tenant's explanation treats an inherited connection as absent.
