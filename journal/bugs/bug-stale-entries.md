# Entries of connections that had ended admitted denied ones

**Found by** a developer, a model, by reading.

**Symptom.** A late table revived a connection that had closed on the target. A takeover of the source lost the removals for a staged copy whose link was down. A denied SYN passed through such an entry for five days.

**Cause.** Nothing remembered a closed entry after its expiry. A successor did not know which entries another host had. An established entry passed every segment.

**Fix.** A table that is late remembers up to 65,536 closed connections. A successor inherits the removals, and treats a staged VM's entries as exported. Since a move can always miss an end, a SYN against the direction of an established entry that has moved now needs its own rule. Requiring that for every entry was tried and undone: it changes what release 0.2 passes without any move, which `each_state_has_its_idle_timeout` relies on.

**Tests.** `a_late_table_does_not_revive_a_connection_that_has_closed`, `a_successor_removes_the_staged_copies_of_connections_that_ended_while_the_link_was_down`, `a_moved_entry_admits_no_denied_connection_in_the_other_direction`.

**Cost.** One more branch for each tracked packet, and up to 5 MiB for a late table.
