# A UDP flow survived the revocation of its rule if the table missed the cutover

**Found by** the independent tester in a user's role, a model.

**Symptom.** The guest's reply on the target created an egress entry, so removing the ingress rule did not cut the flow.

**Cause.** The gate opens without the table if the link between the hosts fails, and a UDP packet does not show whether it is a reply. The late record corrects the origin, but no acknowledgement waits for it.

**Fix.** The agent tells the table while a predecessor's delivery is outstanding. An entry that is created meanwhile, and that the rules would let the other side open too, has an uncertain origin: it passes only while both first packets are allowed. The mark survives a takeover and a crash, and ends with the flow's record or the complete table. Holding back acknowledgements instead would block every change for 16 minutes after a source's failure. The first version also awaited a table from the target of an aborted migration, which a tester found (`aborted_migration_cuts_permitted_udp_flow`). A source that passes the right to forward to itself now awaits none.

One order remains. If the rule is revoked before the flow's first packet on the target, and that packet is the guest's, it opens a flow that the current egress rules allow, until the late record arrives. Telling that from a new flow needs every rule version since the link failed, which the target does not keep.

**Tests.** `a_flow_that_either_side_may_have_opened_on_the_source_needs_both_rules_until_the_table_arrives`.

**Cases.** `late_table_keeps_revoked_udp_flow`, also with `--short-fault`.

**Cost.** One load for each new connection, and one comparison for each entry that is judged again. While a table is late, a revocation can also cut a flow that really started in the other direction. If the table never comes, as from a dead host, that holds for the life of each flow that began in the first 16 minutes. Clearing the marks at that deadline was built and removed again: a peer's long flow then survived its rule's revocation. `table_that_never_arrives_is_never_labeled_complete` shows that.

**Still open.** The case `late_table_reopens_revoked_udp_flow` shows what remains, as an expected failure.
