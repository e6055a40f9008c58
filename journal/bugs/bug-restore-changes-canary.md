# A restore changed which VMs a percentage scope selects

- **Found by:** an independent tester, a model.
- **Symptom:** after a lost first scope was set again, most of the canary's VMs were different ones.
- **Cause:** the salt defaulted to the history's id until the first scope stored it, and a restore replaces that id.
- **Fix:** a restore stores the source's salt. A restart of the history inside the log leaves it as it is, so old logs replay to the same state.
- **Tests:** `restore_keeps_the_salt_of_a_first_scope_that_it_has_lost`, and the simulation's oracle.
- **Case:** `restore_changes_members_of_canary`.
- **Cost:** none.
