# A staging made a host forget to pass a late table on

**Found by** a developer, a model, by reading.

**Symptom.** A VM moved from A to B, whose table was late, and on to C. A migration back to B was staged and aborted. A's connections never reached C.

**Cause.** B's staged table replaced the record that named C, and the abort discarded whatever had arrived.

**Fix.** B passes late entries on until it may forward itself.

**Tests.** The simulation's `late_table_reaches_the_next_host_although_the_vm_is_staged_on_the_relaying_one`.

**Cost.** B sends its staged copy back with the late entries, and C's table can count as late until its original deadline.
