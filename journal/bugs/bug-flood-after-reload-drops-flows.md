# After a reload or a migration, a flood dropped permitted flows

**Found by** an independent tester of the record of evicted flows, a model. It was a regression of that record.

**Symptom.** Without any rule change, 60 of 200 new outbound flows were dropped once an imported table had evicted a million flows.

**Cause.** A table recorded its rule version only from its first eviction on. Any other table was imported without one, which counts as a change that matches every flow.

**Fix.** The first flow other than TCP or an echo creates the record. An import without a version counts as a change only if it has such a flow, as one from release 0.2 can.

**Tried and failed.** A record from the first packet on changed the bytes of every export, and five tests failed, among them `format_version_1_has_fixed_bytes`.

**Tests.** `an_import_without_a_rule_change_drops_nothing_in_a_later_flood`. Case: `flood_after_reload_drops_flows`, also with `--migrate`. The target of `an_import_into_a_smaller_table_records_the_flows_that_it_evicts_or_rejects` now has another version than its source, because it has other rules.

**Open.** A detachment still counts as a change that matches every flow (`--detach`), and so does a change between a table's last packet and its import. No attempt was made: the datapath does not know the protocols of a policy's rules.

**Cost.** One slot in a table, 94 bytes in its transfer, and two comparisons for a new flow, which were not timed.

**Still open** (an independent tester of this fix, a model; no attempt). A table that has judged a packet takes each imported chunk without the version's slot for an unknown change, and only one chunk has that slot.
Expected to fail: `flood_after_abort_drops_flows`. Left to try: export the slot first, and count a chunk without one only if the peer has stated no version.
