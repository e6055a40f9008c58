# Verdicts: packets and connection tables

| Item | Verdict | Evidence |
|---|---|---|
| Fragment state has no NIC | Fixed with bug 46 | Run: `a_first_fragment_admits_later_ones_only_on_its_nic` |
| A guest's segment that crosses a RST undoes the close | Fixed with bug 44 | Run: `a_reset_that_the_vm_accepts_closes_its_entry`, and the case `lossy_resets_close_entries` with Linux at both ends |
| A guest that ignores an exact RST loses its entry | Reproduced and [fixed](bug-ignored-reset.md) | Run: the case `ignored_reset_loses_idle_connection`, with Linux at both ends; release 0.2 passes it |
| The same on a busy connection, if the guest sends only a bare ACK within 1 s and is then idle | No fix found | Read: the port sees the same packets as when a window update crosses an accepted RST. It cannot tell, so it closes the entry |
| Closes exported into a dead link leave established copies | Fixed with bug 44 | Run: `a_repeated_copy_removes_a_connection_whose_end_a_failed_link_has_lost` |
| A takeover of the source leaves stale entries in a staged copy | Confirmed by reading, and [fixed](bug-stale-entries.md) | Run in the datapath, with the fix only: `a_successor_removes_the_staged_copies_of_connections_that_ended_while_the_link_was_down` |
| A late table revives a closed connection | Confirmed by reading, and [fixed](bug-stale-entries.md) | Run in the datapath, with the fix only: `a_late_table_does_not_revive_a_connection_that_has_closed`. A restart forgets the closed connections; a revived entry then admits no denied SYN |
| A stale table file is imported after an unwritable runtime directory | Fixed earlier: a dropped table empties its file | Run: `a_dropped_table_empties_a_file_that_it_should_have_removed_and_keeps_any_other` |
| Several vhost-user NICs exhaust the agent's address space | Fixed earlier: all front ends together map at most 64 TiB | Read only: `MAX_MAPPED_BYTES`. No test reaches the limit |
| Two differential runs saw drops after repeated pauses of an agent | Not reproduced, apart from lapsed leases | Run, with a 2 s lease and one tracked flow: after 30 pauses of up to 0.1 s, all 1,500 replies passed. After 16 of 0.3 to 2.5 s, 146 of 800 were dropped, all as `lease_expired`. The original runs recorded no reason |
| Two NIC names with one 22-bit hash share state | Confirmed by reading, and [fixed](bug-nic-names-with-one-hash.md) | Run in the datapath, with the fix only: `nics_whose_names_have_one_tag_share_no_connection` |
| A takeover does not save `predecessors` | Refuted for this release | Read: `SavedAdditions` has them. Run: the simulation's `takeovers`. Release 0.2 passes none, and its successor derives them from the view |
| The agent's half of bug 65 has no Rust test | Added | Run: `dropped_tables_leave_no_memory_for_their_vm_ids` counts the live bytes after 1,000 VM ids |
