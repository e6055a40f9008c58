# A cutover held another tenant's bulk load

- **Found by** the independent tester of the recovery and migration fixes, a model. The hold for continuous edits caused it.
- **Symptom.** An unrelated bulk load took 1 s in place of 15 ms.
- **Cause.** Every bulk load counted as a change of the VM's rules, as did every VM of its tenant once it named a group.
- **Fix.** A bulk load is judged by its items, and another VM by whether it is in a named group before or after the write.
- **Tests.** `write_is_predicted_to_change_a_vm_exactly_if_it_does`. Case: `cutover_holds_unrelated_bulk_load`.
- **Cost.** During a hold, a few lookups for each item of a bulk load, under the store's lock.
