# A new audit reader got a gap although nothing was lost

- **Found by** the independent tester of the recovery and migration fixes, a model. The fix for lost audit records caused it.
- **Symptom.** After a recovery, a page that ended on a record of the surviving tail gave a cursor that got a gap for ever.
- **Cause.** Those records kept sequences that lost ones may have had.
- **Fix.** The skip moves them behind the skipped sequences, so only a cursor from before the recovery lies in the range.
- **Tests.** `only_a_reader_that_may_have_read_lost_audit_records_gets_a_gap`. Case: `audit_reader_gets_false_gap`.
- **Cost.** A reader that gets the gap can see those records twice.
