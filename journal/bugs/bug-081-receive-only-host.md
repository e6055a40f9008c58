# A host that only received blocked the move of its VM

**Found by** the independent lease tester, a model. The placement answered 504 without limit, and no host forwarded the VM.

**Cause.** The host claimed the revocation at the witnesses, so it was never barred. Only a report retired a grant.

**Fix.** A claim proves the gate closed too. Once the report is a lease overdue, the claim retires the grant. Barring the host would have stopped its other VMs.

**Tests.** `vm_leaves_a_host_that_only_receives_and_its_other_vms_keep_forwarding`, `claim_below_a_revocation_retires_no_grant`. Case: `receive_only_host_blocks_placement`.

**Cost.** Such a migration records no handoff result.
