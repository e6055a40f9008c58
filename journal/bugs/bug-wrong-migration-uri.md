# A wrong `--migration-uri` left two copies running on one disk

- **Found by** the independent tester of clients and connectors, a model.
- **Symptom.** Another QEMU that listened at the URI loaded and ran the VM. The driver rolled back, and resumed the source too.
- **Cause.** The rollback took a target that had not run for proof that no copy had.
- **Fix.** A source that has sent everything is not resumed while its tagged target has received nothing.
- **Rejected.** Comparing the URI with the target's listening address would refuse tunnels, wildcards and translated addresses.
- **Tests.** `source_is_not_resumed_if_another_qemu_has_received_its_copy`.
- **Cases.** `wrong_migration_uri_runs_two_copies`.
- **Cost.** Three QMP requests in a rollback after the copy. The mistake still stops the VM's traffic until the operator decides which copy is current, and is not seen if the target is unreachable too.
