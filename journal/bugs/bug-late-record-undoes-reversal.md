# A late record undid the reversal of a connection

**Found by** the independent tester of [the reversal](bug-reversed-entry-keeps-origin.md), a model.

**Symptom.** A TCP connection that reused an old one's ports in the other direction outlived its rule, if the table arrived after its SYN.

**Cause.** A record's origin always replaced the local one, which is right only if the local entry may come from a reply.

**Fix.** A TCP entry whose SYN this host has seen ignores another host's record with the other origin. At first a restart or takeover forgot that, because an import marked every entry as moved. One more bit of the entry now keeps it, in the table's file and in the chunks of an incomplete table. Such an entry also survives a late removal after a restart.

An aborted further migration gave the table a new epoch, which cleared that bit. The label now says when the right to forward has passed from one epoch to the next without leaving the host, and the entries then stay as they are. The label's file is unchanged.

**Tests.** The simulation's `label_continues_an_epoch_only_if_no_other_host_can_have_forwarded`; only the case's `--abort` covers the agent's use of it. `a_late_record_does_not_undo_the_reversal_of_a_connection`, `reversed_connection_keeps_its_origin_through_a_restart_and_a_late_record`, `late_removal_does_not_end_a_connection_that_was_opened_before_a_restart`. Case: `reversed_connection_keeps_old_origin`, also with `--restart`, `--crash` and `--take-over`.

**Cost.** None for a packet. An incomplete table's export has a context record between its own and its imported entries.

**Still open** (`reversed_connection_keeps_its_origin_through_another_epoch_and_a_late_record`). A new epoch after a release, a restart or a new session still clears the bit, because another host may have forwarded since, and a relayed table mixes that host's records with the late ones. Preferring the connection with the later packet was rejected by reading: a record's time in transit makes it look newer, by as long as the link stalled.
