# A restore cuts the connections of a VM that was created again on its host

**Found by** an independent tester, a model.

**Symptom.** The backup had an earlier VM with the same id on that host. The reconciliation found nothing to move, so nothing claimed the table.

**Cause.** Only a placement by a reconciliation confirmed the guest of a newer table.

**Fix.** A host's claim has its VM's first revision. If the restore has lost that revision, the reconciliation proposes a move to the same host, which confirms the guest.

**Rejected.** Taking any finished reconciliation for that confirmation: it was built, and failed, because none finishes while the sessions are held. Keeping the table without an operator: the guest may be the earlier VM's.

**Tests.** `vm_that_was_created_again_on_its_host_is_placed_there`, `reconciliation_confirms_the_table_of_a_vm_that_was_created_again_on_its_host`. Case: `restore_cuts_connections_of_recreated_vm`.

**Cost.** One more number in each claim. If the sessions start before the reconciliation, the host still replaces that table by a gap: the store then says that the guest is the earlier VM.
