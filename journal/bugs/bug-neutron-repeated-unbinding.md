# The repeat of an unbinding succeeded while the former host forwarded

- **Found by** an independent tester, a model.
- **Symptom.** With the host cut off, unbinding or moving its port got 503. The repeat got 200, and the sync exited with 0.
- **Cause.** The driver read the VM, saw the committed placement, and took it for enforced.
- **Fix.** Without a step to send, it waits for the change that made the VM's epoch, or repeats its cutover. See [placements](../neutron-driver-placements.md).
- **Rejected.** Placing the VM again for each repeat: that closes the gate of a running guest.
- **Tests.** `test_repeat_waits_for_the_committed_placement`, `test_update_of_an_enforced_binding_leaves_the_gate_alone`.
- **Case.** `repeated_unbinding_is_not_enforced`, also with `--move` and `--concurrent`.
- **Cost.** One more call for each change of a binding. A port that is bound to a stopped host stays pending until that returns or the port moves.
