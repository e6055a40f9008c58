# A slow handoff lost connections

**Found by** the history check, and reproduced by the independent tester of known bugs, a model.

**Symptom.** If the link between the hosts failed for over 10 s at the cutover, or the source was taken over meanwhile, the newest connections never arrived.

**Cause.** The retries lived in one task of one process, and ended after 10 s, as did the target's admission.

**Fix.** The unconfirmed handoff is part of the table's label. The source keeps the table until the confirmation, and each later process sends it again. The target
keeps the awaited hosts in its own label. The limit is 16 minutes, just over the time for which Linux retransmits by default. After 10 s the source exports the
table only once the target has admitted the link. A delivery ends when the VM returns, or when the store starts another era, which could reuse the epoch.

**Tests.** `unconfirmed_table_is_delivered_after_restarts_of_both_hosts`, `cutover_to_a_stopped_target_delivers_the_connections_even_if_the_source_restarts`.
Case: `slow_handoff_loses_connections`, also with `--long-partition`.

**Cost.** A source holds an unconfirmed table for up to 16 minutes, and a target accepts entries from it for as long. A late table can bring back the entry of a
connection that has closed on the target meanwhile. Packets of the missing connections are still dropped until the link works.
