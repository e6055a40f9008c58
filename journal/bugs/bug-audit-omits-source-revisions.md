# A transaction or bulk load that raised only `source_revision` was missing from the tenant's trail

- **Found by** an independent tester, a model.
- **Symptom.** Only the cluster's trail had a record, without the resource.
- **Cause.** The record named the changed contents, and of the other resources only a first VM.
- **Fix.** From feature level 5, it names every resource whose stored value changes.
- **Tests.** `audit_record_names_each_resource_with_a_new_source_revision`.
- **Cases.** `audit_omits_source_revision_writes`, also with `--bulk`.
- **Cost.** None.
