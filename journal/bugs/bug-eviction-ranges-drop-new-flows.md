# Ranges of evicted flows dropped permitted new flows

**Found by** an independent tester of [the fix for evicted flows](bug-evicted-flows-are-forgotten.md), a model.

**Symptom.** Without any rule change, `bench pipeline` failed in `new-connections` and `flooded-neighbor` with wrong verdicts. After a flood and the removal of its egress rule, a UDP server dropped 199 of 200 new clients.

**Cause.** Beyond 4,096 evictions, a range covered flows that never existed. The port took any covered flow that the rules deny for a revoked one, although no version of the rules need ever have allowed it.

**Fix.** A drop also needs a recent rule change that matches the flow. A Bloom filter replaces the exact ranges, so each service has one range in a hash map, in place of many in a B-tree.

**Rejected.** The condition on rule changes alone: the removed egress rule matches the reverse flow of every new client. The filter alone: the benchmark's flood saturates any filter. Keeping each earlier version's index would hold its memory, and no process could pass on a large one.

**Tests.** In the datapath's `evicted_flows`: `a_saturated_filter_drops_nothing_until_a_matching_rule_is_removed`, `evicted_outbound_flows_drop_no_new_client`, `outbound_flow_between_many_evicted_flows_is_forwarded`, `every_kind_of_revocation_applies_to_an_evicted_flow` and `a_revocation_before_an_export_applies_at_a_target_with_the_same_version`. The CLI's `the_scenarios_that_evict_connections_get_no_wrong_verdict`. Cases: `pipeline_benchmark_gets_wrong_verdicts`, `evicted_outbound_flows_drop_new_clients`.

**Cost.** Up to 2 MiB more for a flooded VM. A table's file and chunks have two more kinds of record, which release 0.2 ignores.
