# A restore cuts the connections of a VM that was created again on its host

**Found by** an independent tester, a model.

**Symptom.** The backup had an earlier VM with the same id on that host. The reconciliation found nothing to move, so nothing claimed the table.

**Cause.** Only a placement by a reconciliation confirmed the guest of a newer table.

**Fix.** A finished reconciliation confirms it too, for a placement from before the sessions. The tenant must be the same.

**Rejected.** A `moved` difference to the same host: it needs the VM's first revision in each claim, and asks the operator about a move that is none.

**Tests.** `reconciliation_confirms_the_table_of_a_vm_that_was_created_again_on_its_host`. Case: `restore_cuts_connections_of_recreated_vm`.

**Cost.** None. If the sessions start before the reconciliation, the host still replaces that table by a gap: the store then says that the guest is the earlier VM.
