# A repeated import allowed what neither the old nor the new export allowed

- **Found by** an independent tester, a model.
- **Symptom.** SSH reached a port that had left a group which had then gained that rule. If a later load was refused, it stayed open.
- **Cause.** The import wrote the sets, then the policies, then the VMs, so additions preceded removals.
- **Fix.** The edits of existing sets, policies and VMs are one bulk load, or a tenant's transaction. What is new is written before or after it. If no VM changes and the policies only allow, only those that name an edited set are part of it.
- **Rejected.** Writing every removal first would cut the connections that both exports allow, as when a port changes its group.
- **Tests.** `vm_leaves_a_group_at_the_revision_of_its_new_rule`, `set_grows_at_the_revision_that_removes_its_rule`.
- **Cases.** `import_opens_port_that_neither_export_allows`, also with `--no-refusal` and `--set`.
- **Cost.** The import lists the VMs of its tenants. Edits beyond the limits of one load or transaction are refused.
- **The first fix** lost a concurrent edit of a set, because a bulk load had no condition for one, and sent a tenant's every edit whole, which exceeded a transaction's limits. An independent tester, a model, found both
  (`import_overwrites_concurrent_set_edit`, `tenant_import_exceeds_transaction_limits`). Hence `expected_address_sets`, and patches. Tests: `bulk_load_is_refused_if_a_set_has_another_version`, `tenant_imports_more_independent_edits_than_a_transaction_holds`.
