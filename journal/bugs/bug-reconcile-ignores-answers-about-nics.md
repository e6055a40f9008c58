# Reconciliation did not know what `vm update` had decided about a NIC

- **Found by** the independent tester of the recovery fixes and their developer, models.
- **Symptom.** After a restore, `vm update --remove-nics` failed for a NIC whose addition was lost, and `cluster reconcile` then added it.
  And `vm update --nic` with the restored value left the VM blocked.
- **Cause.** The command edited the list in the client. The store saw no request for the first, and an unchanged list for the second.
- **Fix.** The command sends the edit itself (`EditNics`). After a restore, the state records for each NIC which fields were given, and
  each removal, also a refused one. A NIC that an edit adds again decides only the given fields.
- **Tests.** `edit_of_a_nic_answers_exactly_the_fields_that_it_gives`, `refused_removal_of_a_nic_whose_addition_was_lost_is_an_answer`.
  Cases: `reconcile_adds_removed_nic`, `reconcile_stays_blocked_on_restored_nic_value`.
- **Cost.** One snapshot record for each VM whose NICs were edited since a restore. A refused removal, like any answer, blocks the VM's
  other lost changes until they are set with `vm update`.
