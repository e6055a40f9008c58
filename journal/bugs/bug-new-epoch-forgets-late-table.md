# A new epoch forgot that the table was late

**Found by** an independent tester of the connection fixes, a model.

**Symptom.** A host that awaited a late table refused it after a restart during the next staging, after an abort, or after the VM had left and returned. Its connections were lost, and a revoked UDP flow passed for good.

**Cause.** The awaited hosts were rebuilt from the view for each epoch, and only one staged epoch was admitted.

**Fix.** A table that passes to a newer epoch keeps its unexpired awaited hosts, its loss deadline and its staged epoch. So does the table that replaces one which was kept for late entries. An awaited host may name any epoch since that staging.

**Tests.** `late_table_is_admitted_after_a_restart_in_the_next_staging`, `late_table_is_admitted_after_the_vm_has_left_and_returned`. Cases: `new_epoch_forgets_late_table`, `late_table_lost_after_return`, also with `--abort`.

**Cost.** By reading: after a return, the two hosts await each other, so the table counts as late until the original deadline. Late entries that arrive while the return is staged are lost if that migration is aborted.
