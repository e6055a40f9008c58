# A lost table counted as complete

**Found by** a developer, a model, by reading.

**Symptom.** After a crash that lost the runtime directory, as in a container, the guest's next datagram reopened an inbound UDP flow as outbound. It then survived its rule's removal.

**Cause.** Nothing told a new table that the VM had had another.

**Fix.** The file `unsaved-tables` in the data directory names the boot of a process that has not saved its tables. If the next process finds it and no runtime directory, or if a table replaces one of the same VM id, as after a restore, the new table records a loss, unless the VM is staged. Until the lost entries would have expired, a new flow that either side may open needs both rules. The record moves with the table.

**Tests.** `a_flow_that_may_continue_one_of_a_lost_table_needs_both_rules`, and on real processes `flow_that_may_continue_one_of_a_lost_table_ends_with_its_ingress_rule`. The restore has no test.

**Cost.** One comparison for each new connection. A flow that really is outbound can end with an ingress rule. A flow that was revoked before the loss needed [another fix](bug-revoked-flow-of-lost-table-reopens.md).
