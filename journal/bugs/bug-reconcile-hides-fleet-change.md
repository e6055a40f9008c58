# Reconciliation hid a lost change of the fleet policies

- **Found by:** an independent tester, a model.
- **Symptom:** the command exited with 0 after a write that kept the backup's scope, or that was reverted to the backup's list.
- **Cause:** every write of the list counted as a whole replacement.
- **Fix:** the list and each scope have their own answers, and a revert withdraws those of its list; see [explicit answers](../explicit-answers.md).
- **Rejected:** requiring a scope for every policy always. A cluster that has never used one would need `--scope POLICY=all`, so hosts now report which policies had one.
- **Tests:** `fleet_list_is_outdated_unless_it_equals_that_of_a_store_which_has_lost_nothing`.
- **Case:** `reconcile_omits_lost_fleet_change_after_partial_write`, also with `--revert`.
- **Cost:** three extension fields. If an agent before release 0.5 reports the loss, every scope must be given.
