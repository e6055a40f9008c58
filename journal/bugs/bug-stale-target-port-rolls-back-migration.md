# The port of a removed NIC rolled a migration back

- **Found by** the independent clients tester, a model.
- **Symptom.** A dead port on the target, of a NIC that the VM no longer had, passed the check before the copy and failed the one after it.
- **Cause.** The second check, new in 0.3, judged every port of the VM.
- **Fix.** Both judge only the NICs that have a port on the source. If no source port is known, every port still counts after the copy.
- **Tests.** `target_port_of_a_removed_nic_is_not_required`.
- **Case.** `stale_target_port_rolls_back_migration`.
- **Cost.** None.
