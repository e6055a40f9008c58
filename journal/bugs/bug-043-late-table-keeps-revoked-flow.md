# A UDP flow survived the revocation of its rule if the table missed the cutover

**Found by** the independent tester in a user's role, a model.

**Symptom.** The guest's reply on the target created an egress entry, so removing the ingress rule did not cut the flow.

**Cause.** The gate opens without the table if the link between the hosts fails, and a UDP packet does not show whether it is a reply. The late record corrects the origin, but no acknowledgement waits for it.

**Fix.** The agent tells the table while a predecessor's delivery is outstanding. An entry that is created meanwhile, and that the rules would let the other side open too, has an uncertain origin: it passes only while both first packets are allowed. The mark survives a takeover and a crash, and ends with the flow's record or the complete table. Holding back acknowledgements instead would block every change for 16 minutes after a source's failure. The first version also awaited a table from the target of an aborted migration, which a tester found (`aborted_migration_cuts_permitted_udp_flow`). A source that passes the right to forward to itself now awaits none.

That left one order: the rule is revoked before the flow's first packet on the target, and that packet is the guest's. The target now keeps the rule versions since the staging. While the table is late, it drops a packet without an entry whose reverse one of them allowed and the current one denies. Counting a version that it lacks as allowing everything was built and undone: it dropped every new outbound UDP flow after a slow handoff or a restart under rule changes, and `a_cluster_keeps_its_promises_under_faults` failed in four of four runs. Forwarding the guest's packet without an entry was rejected too, because it leaves one direction open.

**Tests.** `a_flow_that_either_side_may_have_opened_on_the_source_needs_both_rules_until_the_table_arrives`, `a_possible_reply_in_a_revoked_connection_is_dropped_until_the_table_arrives`, and the simulation's `late_tables`.

**Cases.** `late_table_keeps_revoked_udp_flow`, also with `--short-fault`; `late_table_reopens_revoked_udp_flow`, also with `--before-cutover`. The second case used to require that a packet from the revoked port opens a flow, which no host can tell from the reply. It now uses another port for that, and also requires that the reply is dropped.

**Cost.** One load for each new connection, and one comparison for each entry that is judged again. While a table is late, a revocation can also cut a flow that really started in the other direction. If the table never comes, as from a dead host, that holds for the life of each flow that began in the first 16 minutes. Clearing the marks at that deadline was built and removed again: a peer's long flow then survived its rule's revocation. `table_that_never_arrives_is_never_labeled_complete` shows that.

A staged or late VM keeps up to 32 rule versions, and while its table is late a packet without an entry takes up to 33 more searches. Table labels and takeover format 3, which no release has, gained fields.

The versions were lost with the process, until [a later fix](bug-restart-reopens-revoked-flow.md).
