# An evacuation did not say which guests had moved without their gates

- **Found by** an independent tester, a model.
- **Symptom.** After a store outage, the row of a guest that ran on its target without a network equalled that of one that was never staged.
- **Cause.** A move's result was only its last error.
- **Fix.** Each move has `guest_host`, `gate_host` and `staged_epoch`, which every step updates, and which are null while unknown. The error of a failed cutover says that the hook has succeeded, also in `vm migrate`, and the summary names those VMs.
- **Tests.** `evacuation_names_a_guest_that_has_moved_without_its_gate`.
- **Cases.** `evacuation_hides_moved_guest_without_gate`.
- **Cost.** Three more fields in the JSON output.
