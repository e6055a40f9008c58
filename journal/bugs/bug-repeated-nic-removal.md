# A repeated `vm update --remove-nics` said that the NIC was gone too early

**Found by** the independent tester of the write fixes, a model.

**Symptom.** It reported no such NIC while the host still had it.

**Cause.** The command refused from a read of the committed VM.

**Fix.** The refusal waits for the last write of the VM's fields, and says so if a host does not confirm it. The first fix waited for the VM's version instead. The independent tester of the clients, a model, found that an edit of a policy replaces that version, and does not wait for the hosts that admit the NIC's address through a group.

**Tests.** `repeated_removal_of_a_nic_waits_for_the_host`, `repeated_removal_of_a_nic_waits_for_the_hosts_of_its_group`.

**Cases.** `repeated_nic_removal_skips_wait`, `repeated_nic_removal_skips_group_removal`.

**Cost.** None.
