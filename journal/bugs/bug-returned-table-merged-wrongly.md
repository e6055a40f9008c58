# A returned table was merged by the wrong copy

**Found by** the independent client tester, a model.

**Symptom.** After an abort, connections that had closed on the target stayed established, and every idle timeout restarted. After a crash of the source, the target's older copy replaced the source's own entries.

**Cause.** An entry that had ever been judged on a host counted as newer than any record, and any other as older. A merge restarted the timeout.

**Fix.** A table that passes to a new epoch and awaits a delivery counts no earlier packet as newer. A target that never forwarded marks its copy as outdated, and a source with its own table skips it. A record that changes no state restarts no timeout.

**Tests.** `a_returned_table_replaces_the_entries_from_before_the_release_and_restarts_no_timeout`. Cases: `returned_table_keeps_closed_connections`, also with `--abort`, and `rollback_restarts_idle_timeouts`. Only the case shows the skipped copy.

**Cost.** After such an abort, one pass over the table, and each connection is judged again. An entry that the target has closed and already reused stays on the source, where it [admits no new connection](bug-stale-entries.md).
