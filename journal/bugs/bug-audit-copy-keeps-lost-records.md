# An audit exporter kept lost records, and got no gap

- **Found by** the developer of the [skip](bug-lost-revision-reported-as-enforced.md), a model, by reading.
- **Symptom.** An exporter read three writes, which a rollback of every disk then lost. `audit list --after N --fail-on-gap` exited with 0, so its copy listed writes that never took effect.
- **Cause.** A skip reported no gap to any reader, so that a plain power loss would not fail each exporter.
- **Fix.** The skip records the sequences that lost records may have had. A reader whose `after` is among them gets `dropped_through`. After a plain power loss, no exporter's cursor is.
- **Tests.** `only_a_reader_that_may_have_read_lost_audit_records_gets_a_gap`, `a_rollback_of_the_disk_is_a_gap_only_for_a_reader_of_the_lost_records`.
- **Case.** `audit_copy_keeps_lost_records`.
- **Cost.** A snapshot record for each recovery. A page that ends at a surviving record which is [not proven committed](bug-uncommitted-tail-confirms-lost-revision.md) is followed by a gap too.
