# A repeated `vm update --remove-nics` said that the NIC was gone too early

**Found by** the independent tester of the write fixes, a model.

**Symptom.** It reported no such NIC while the host still had it.

**Cause.** The command refused from a read of the committed VM.

**Fix.** It first waits for that version, and says so if the host does not confirm it.

**Tests.** `repeated_removal_of_a_nic_waits_for_the_host`.

**Cases.** `repeated_nic_removal_skips_wait`.

**Cost.** None.
