# A preview was complete, and missed connections without an entry

- **Found by** an independent tester, a model.
- **Symptom.** A preview said "0 connections, complete" for a guest in its adoption period, or with a session from before its port. The change cut that session.
- **Cause.** Completeness knew only the table's gaps.
- **Fix.** Lists and previews are incomplete during the period. The filter also keeps a sample of the TCP connections on which the guest sends without an entry, and they are incomplete while one of those passes both ways. A reload keeps both facts.
- **Rejected.** One timestamp for any segment without an entry: a remote ACK scan, or a dead connection, would make every answer incomplete.
- **Tests.** `copy_is_incomplete_during_an_adoption_also_after_a_takeover`, `copy_is_incomplete_while_a_tcp_connection_passes_without_an_entry`. Case: `preview_misses_connections_of_adopted_guest` (also `--busy`).
- **Cost.** A guest's segment without an entry costs a hash lookup, and up to 16 of them in a millisecond a second search. A connection that its peer resets counts until the established timeout.
- **Remainder.** A connection that has been idle since the attachment, a migration or a crash is unknown until the guest sends on it.
