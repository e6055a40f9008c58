# An evicted flow reopened with the other origin

**Found by** independent testers of the eviction fixes, both models, and by a developer, a model, by reading.

**Symptom.** After a takeover, restart or migration, the guest's datagrams reopened evicted inbound streams as outbound flows, which survived their rule's removal. Before any move, every flow from an evicted stream's port to a peer without an ingress rule was dropped, while `vm explain` allowed it.

**Cause.** The table remembered only the local ports of evicted inbound streams and revoked entries, and only in its process. Short flows, outbound flows and the entries that an import rejects left no record.

**Fix.** Every entry that does not show its origin, and that the table forgets for lack of room, is added to a set of ranges: by origin, protocol and destination port, over the remote address and source port. The first 4,096 are single flows. A range also bounds the source ports, so that a flood from ephemeral ports does not cover the guest's own requests to servers. An entry of uncertain origin is recorded with both. The ranges lie in the entry array as entries that look free, so the table's file and its exports carry them. Release 0.2 skips them in a file, and reads them in a chunk as removals of impossible keys. `vm explain` reads them too.

**Rejected.** Keeping every evicted key is a larger table, which a larger flood fills. Refusing to evict lets any remote sender block a UDP server's new flows, as in `forged_udp_streams_fill_table`.

**Tests.** The datapath's `evicted_flows`. Cases: `full_table_of_streams_keeps_revoked_flow` with `--take-over`, `--restart`, `--crash` and `--migrate`; `eviction_drops_permitted_outbound_flow`; `evicted_young_flow_outlives_rule`, also with `--answered`; `revoked_flow_of_unknown_origin_reopens`.

**Cost.** Nothing for a tracked packet, and one comparison for a permitted packet without an entry. While ranges of the other origin exist, such a packet takes four searches of a B-tree, unless it is TCP or an echo. Evicting such a flow takes about six. None of this was timed. Up to 32,768 ranges for each VM.

**Still open.** Bounded memory cannot hold an unbounded set exactly, so a wide range also covers flows that never existed. The table errs towards dropping: `outbound_flow_between_many_evicted_flows_is_forwarded`.
