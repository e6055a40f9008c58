# Reconciliation hid a lost revocation on an additional NIC

- **Found by:** an independent tester, a model.
- **Symptom:** after a split of the lists, or a `PUT` that omitted a NIC's `policies` or `network`, the command exited with 0 while the NIC admitted a revoked port. A tenant's split also hid the lost removal of a NIC.
- **Cause:** a value that differed from the backup's counted as decided, although it was a copy of the backup's shared list. A `PUT` counted for the fields that it had kept.
- **Fix:** a NIC's list and network count only if a request gave them; see [explicit answers](../explicit-answers.md). The model found one more case: an edit of a NIC whose removal was lost kept all of the backup's other fields.
- **Tests:** `reconciled_vm_equals_that_of_a_store_which_has_lost_nothing`, `only_a_write_that_gives_the_list_of_a_nic_hides_its_lost_change`.
- **Case:** `reconcile_keeps_revoked_policy_after_list_split`, also with `--put` and `--removed-nic`.
- **Cost:** one extension field for each VM whose lists are written after a restore. To unblock a VM, a `PUT` must give `network` and `policies` on each NIC.
