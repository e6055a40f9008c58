# Reconcile undid an answer given after the restore

- **Found by** the independent operator tester and the tester of leads, both models.
- **Symptom.** A tenant's detachment got `200 enforced`, and reconcile attached the policy again. A VM whose deletion got 404 was created again.
- **Cause.** "Written since the restore" was read from versions, which neither a write that changes nothing nor a refusal advances.
- **Fix.** After a restore, the state records the last answer about each field, placement and deletion of a VM. The plan omits what is answered, and the log refuses a saved plan that would override it.
- **Tests.** `write_that_changes_nothing_is_kept`, `deletion_that_finds_nothing_is_kept`.
- **Cases.** `reconcile_overrides_write_after_restore`, `reconcile_recreates_vm_deleted_after_restore`.
- **Cost.** New snapshot records. Once a store was restored, each written VM has a record of 104 bytes and its id. A 404 counts toward the 100,000 deletions.
