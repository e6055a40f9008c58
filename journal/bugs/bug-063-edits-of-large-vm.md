# Edits of one VM with many addresses stalled the store

- **Found by** the independent stress tester, a model.
- **Symptom.** 190 edits a second of a VM with 4,096 addresses made other tenants' changes time out after 30 s.
- **Cause.** Each address was compared with every previous one, and removed from and added to every tracked group, although none had
  changed.
- **Fix.** Equal lists are compared once, and others through a hash set. A group that the VM neither joins nor leaves is skipped. The
  results are the same.
- **Tests.** `edit_that_keeps_the_addresses_of_a_vm_does_not_count_them_again`. Case: `tenant_edits_of_large_vm_stall_store`.
- **Cost.** None.
