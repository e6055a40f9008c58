# A late table confirmed the origin of a flow whose entry had expired

**Found by** a developer, a model, by reading.

**Symptom.** The guest continued an inbound UDP flow on a migration's target while the table was late. The table arrived after the UDP timeout. The flow then survived its rule's removal.

**Cause.** The complete table confirmed every uncertain origin that no record had corrected. An entry that had expired on the source meanwhile corrected nothing.

**Fix.** The origin stays uncertain if an expired record has the other origin, or if the source stopped forwarding more than the flow's shortest timeout ago. The second rule is for a source that restarted, and so has no expired records.

**Tests.** `a_table_confirms_no_origin_of_a_flow_whose_entry_may_have_expired_before_the_delivery`. Case: `expired_late_entry_confirms_wrong_origin`.

**Cost.** After a table that was 30 s late, a UDP flow that started meanwhile, and that either side could have opened, needs both rules for its whole life. An entry that expires within less than that, on a source that also restarts in that time, is still missed.
