# The revision of a bulk load became a placement after an edit of one of its VMs

- **Found by** the independent tester of clients and connectors, a model. It is a regression from the fix of bug 108.
- **Symptom.** `/v1/changes`, and `policy apply` of an unchanged policy of that load, waited for that VM's gate.
- **Cause.** A bulk load was recognized by an epoch that equals the version of the VM's specification.
- **Fix.** Only a write with a [pending row](bug-late-repeat-of-placement.md) waits for a gate, and that record begins with the first change at feature level 3.
- **Tests.** `bulk_load_awaits_no_gate_after_an_edit_of_its_vm`.
- **Cases.** `bulk_revision_awaits_unrelated_gate`.
- **Cost.** None. A load from before level 3 can still be taken for a placement.
