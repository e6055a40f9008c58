# A repeated `DELETE` of a VM answered 404 before the first was enforced

- **Found by** the independent API tester, a model.
- **Symptom.** The repeat got 404 in 4 ms, and a cut-off host admitted the deleted VM's address for 4 s more.
- **Cause.** The API found the deletion only through the tombstone, which goes once the VM's own host has confirmed.
- **Fix.** `State::find_pending_deletion` finds it through `Detachment::Vm`, which lasts until the change is acknowledged.
- **Tests.** `repeated_vm_deletion_waits_for_a_host_that_admits_its_group`. Case: `repeated_vm_delete_skips_group_removal`.
- **Cost.** None beyond that of bug 10.
