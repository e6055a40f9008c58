# An evicted flow reopened with the other origin

**Found by** independent testers of the eviction fixes, both models, and by a developer, a model, by reading.

**Symptom.** After a takeover, restart or migration, the guest's datagrams reopened evicted inbound streams as outbound flows, which survived their rule's removal. Before any move, every flow from an evicted stream's port to a peer without an ingress rule was dropped, while `vm explain` allowed it.

**Cause.** The table remembered only the local ports of evicted inbound streams and revoked entries, and only in its process. Short flows, outbound flows and the entries that an import rejects left no record.

**Fix.** Every entry that does not show its origin, and that the table forgets for lack of room, is added to a Bloom filter, and to one range of remote addresses and source ports for its origin, protocol and destination port. A packet may belong to an evicted flow only if both contain it. An entry of uncertain origin is recorded with both origins. Such a packet is dropped only if the rules deny that flow, and a recent change may have revoked it: the table keeps the last 32 changed rules, and takes any other change for one that matches every flow. The blocks, the ranges and the gate's version lie in the entry array as entries that look free, so the table's file and its exports carry them. Release 0.2 skips them in a file, and reads them in a chunk as removals of impossible keys. `vm explain` reads them too.

**Rejected.** The first fix had only ranges, up to 4,096 of them exact; see [its regressions](bug-eviction-ranges-drop-new-flows.md). Keeping every evicted key is a larger table, which a larger flood fills. Refusing to evict lets any remote sender block a UDP server's new flows, as in `forged_udp_streams_fill_table`.

**Tests.** The datapath's `evicted_flows`. Cases: `full_table_of_streams_keeps_revoked_flow` with `--take-over`, `--restart`, `--crash` and `--migrate`; `eviction_drops_permitted_outbound_flow`; `evicted_young_flow_outlives_rule`, also with `--answered`; `revoked_flow_of_unknown_origin_reopens`.

**Cost.** Nothing for a tracked packet, one comparison for a batch, and one for a permitted packet without an entry. While evicted flows of the other origin exist, such a packet takes up to four hash lookups and two block reads, unless it is TCP or an echo. Evicting such a flow takes two lookups and one block. Up to 16,384 ranges and 65,536 blocks of 64 bytes for each VM.

**Still open.** Bounded memory cannot hold an unbounded set exactly. After a revocation, a saturated filter errs towards dropping: `outbound_flow_after_a_million_evictions_and_a_revocation_is_forwarded`. Its false positives also give new flows an uncertain origin, so that the later removal of the other direction's rule cuts them: `outbound_flow_after_a_million_evictions_survives_a_revocation`. Between a rule change and the VM's next packet, `vm explain` assumes that the change matches every flow.
