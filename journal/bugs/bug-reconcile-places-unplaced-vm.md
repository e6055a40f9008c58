# Reconciliation placed a VM whose `unplace` had got 404

- **Found by:** an independent tester, a model.
- **Symptom:** the former host forwarded for a VM that its orchestrator had unplaced after the restore.
- **Cause:** the refusal recorded no answer. `vm unplace` did not even send the write, because its read of the epoch failed first.
- **Fix:** from level 5 the refusal answers the placement, and the VM is created without a host. The command sends the write with epoch 0 if its read gets 404.
- **Rejected:** omitting the VM, as for a deletion. An unplaced VM keeps its specification for its next placement.
- **Tests:** `reconciled_vm_equals_that_of_a_store_which_has_lost_nothing`.
- **Case:** `reconcile_places_vm_after_refused_unplace`.
- **Cost:** a `created` difference can have a null `host`.
