# A second migration confirmed the origins of a table that never arrived

**Found by** the independent tester of the packet fixes, a model. The fix for bug 43 was incomplete.

**Symptom.** After a missed table and another migration, a peer's UDP flow passed after the revocation of its rule.

**Cause.** Any complete table cleared every uncertain origin, also those that concerned another host's missing table.

**Fix.** An uncertain origin is pending or inherited, and a complete table confirms only pending ones. One becomes inherited when it arrives from another host, or when its table passes to another epoch, as after an abort or a crash. Only a record without the mark ends it.

**Tests.** `the_complete_table_of_a_later_epoch_confirms_no_origin_of_an_earlier_one`. The agent's two calls are covered by the case alone.

**Cases.** `next_epoch_confirms_uncertain_origin`, also with `--abort`.

**Cost.** Such a flow needs both rules for its life. One more flag in a chunk's context record.
