# A late table confirmed the origin of a flow whose entry had expired

**Found by** a developer, a model, by reading.

**Symptom.** The guest continued an inbound UDP flow on a migration's target while the table was late. The table arrived after the UDP timeout. The flow then survived its rule's removal.

**Cause.** The complete table confirmed every uncertain origin that no record had corrected. An entry that had expired on the source meanwhile corrected nothing.

**Fix.** The origin stays uncertain if an expired record has the other origin, or if the source stopped forwarding more than the flow's shortest timeout ago.

That still missed an entry which expired sooner on a source that restarted, because an import discarded expired entries. A table that its host may still deliver now keeps those of flows that do not show their origin: through a restart, a takeover, and a host that passes late entries on. One time for all discarded entries was rejected by reading: on a busy VM it would make every new flow need both rules.

**Tests.** `a_table_confirms_no_origin_of_a_flow_whose_entry_may_have_expired_before_the_delivery`, `restarted_source_confirms_no_origin_of_an_expired_entry`. Cases: `expired_late_entry_confirms_wrong_origin`, `restarted_source_forgets_expired_entry`.

**Cost.** After a table that was 30 s late, a UDP flow that started meanwhile, and that either side could have opened, needs both rules for its whole life. A released table's `connections` counter includes its expired entries after a restart, as it does before.
