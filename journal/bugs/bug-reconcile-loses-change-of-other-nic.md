# An edit of one NIC hid the lost change of another from reconcile

- **Found by** the independent tester of the fixes, a model. The fix of bug 28 was incomplete.
- **Symptom.** After a restore and `vm update --nic a`, reconcile exited with 0, and NIC b had lost its source check.
- **Cause.** The additional NICs were one answered field, and a client sends all of them to change one.
- **Fix.** The store keeps the list from before the first edit. Reconcile lists, as blocked, each lost NIC or field of a NIC that the edits left as it was. A write of the whole VM answers all of them.
- **Elsewhere.** The 404 for the deletion of a policy or address set is now an answer too (`deletion_of_a_policy_whose_creation_was_lost_is_an_answer`). `--remove-nics` of a NIC whose addition was lost
  fails in the client and answers nothing, so reconcile still proposes that NIC.
- **Rejected.** Blocking whenever the lists differ: no `vm update` could settle that after a deliberate change.
- **Test.** `edit_of_one_nic_hides_no_lost_change_of_another_nic_or_field`. **Case.** `reconcile_loses_change_of_other_nic`.
- **Cost.** A restored store keeps one more copy of each edited list.
