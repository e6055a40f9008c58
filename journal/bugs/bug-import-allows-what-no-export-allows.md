# A repeated import allowed what neither the old nor the new export allowed

- **Found by** an independent tester, a model.
- **Symptom.** SSH reached a port that had left a group which had then gained that rule. If a later load was refused, it stayed open.
- **Cause.** The import wrote the sets, then the policies, then the VMs, so additions preceded removals.
- **Fix.** The edits of existing sets, policies and VMs are one bulk load, or a tenant's transaction. What is new is written before or after it. Edits of policies that only allow stay single writes if nothing else changes.
- **Rejected.** Writing every removal first would cut the connections that both exports allow, as when a port changes its group.
- **Tests.** `vm_leaves_a_group_at_the_revision_of_its_new_rule`, `set_grows_at_the_revision_that_removes_its_rule`.
- **Cases.** `import_opens_port_that_neither_export_allows`, also with `--no-refusal` and `--set`.
- **Cost.** The import lists the VMs of its tenants. Edits beyond the limits of one load or transaction are refused. A bulk load has no condition on a set's version.
