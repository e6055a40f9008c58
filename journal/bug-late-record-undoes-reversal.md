# A late record undid the reversal of a connection

**Found by** the independent tester of [the reversal](bug-reversed-entry-keeps-origin.md), a model.

**Symptom.** A TCP connection that reused an old one's ports in the other direction outlived its rule, if the table arrived after its SYN.

**Cause.** A record's origin always replaced the local one, which is right only if the local entry may come from a reply.

**Fix.** A TCP entry whose SYN this process has seen ignores a record with the other origin.

**Tests.** `a_late_record_does_not_undo_the_reversal_of_a_connection`. Case: `reversed_connection_keeps_old_origin`.

**Cost.** None for a packet. A restart between the SYN and the table's arrival still lets the record win, which is a known issue.
