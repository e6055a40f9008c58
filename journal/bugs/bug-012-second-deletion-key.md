# A `DELETE` that was answered 200 did not store its key

- **Found by** the independent API tester, a model.
- **Symptom.** A second `DELETE` waited for the first and got 200. Its repeat deleted a new VM of that id, and its successor got
  424.
- **Cause.** The log refused the entry, and the API turned that refusal into a success.
- **Fix.** At level 3 the log accepts the deletion of a VM, policy or set whose first deletion is unacknowledged, and so stores
  the key. The log learns of acknowledgements late, so the API logs that acknowledgement first, which keeps the 404 after an
  enforced deletion.
- **Tests.** `second_deletion_stores_its_key_and_spares_a_new_vm_or_policy`. Case: `second_delete_key_not_recorded`.
- **Cost.** One more entry for a repeat just after an enforced deletion.
