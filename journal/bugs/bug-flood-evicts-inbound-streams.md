# A SYN flood evicted inbound UDP streams

**Found by** an independent tester of the connection fixes, a model.

**Symptom.** 4,000 SYNs evicted 614 of 3,686 streams in a table of 4,096. The guest's datagrams reopened them as outbound flows, which survived their rule's removal. The fix for forged streams had caused this.

**Cause.** Excess streams competed with the flood as an eviction class of equal rank.

**Fix.** They are evicted only while the other classes have less than 1/16 of the table. Without a reserve, each handshake would evict the previous one in a table of forged streams.
The table also remembers the local port of each evicted stream until the stream would have expired. A new outbound UDP flow from such a port needs an ingress rule too, for its whole life.
A second independent tester found that this missed other protocols than UDP, and the eviction of revoked entries, which 0.2 lets reopen too. Both now count: `a_revoked_stream_stays_cut_after_its_eviction`, and the cases
`evicted_esp_stream_outlives_rule` and `evicted_revoked_stream_reopens`. A port cannot tell a reply from a new flow there, so it dropped both. [Ranges of evicted flows](bug-evicted-flows-are-forgotten.md) have replaced the ports.

**Tests.** `unanswered_packets_displace_excess_streams_only_up_to_their_reserve`, `an_evicted_stream_does_not_outlive_its_rule_as_an_outbound_flow`. Cases: `full_table_of_streams_keeps_revoked_flow`, and `flood_evicts_inbound_streams`, also with `--revoke`.

**Cost.** The earlier fix stays, because without it any remote sender can block all of a UDP server's new connections.
