# A new tenant's preview was complete without the former tenant's connections

- **Found by** an independent tester, a model.
- **Symptom.** It counted 0 connections as complete, and the change cut 3.
- **Cause.** The copy of the table hid those entries, and did not say so.
- **Fix.** The preview and the list are incomplete while a hidden entry still passes.
- **Rejected.** Counting them, which would tell the tenant which rules the former one's peers match.
- **Tests.** `copy_for_a_tenant_is_incomplete_while_a_connection_of_another_passes`. Case: `preview_omits_inherited_connections`.
- **Cost.** The tenant learns that at least one exists.
