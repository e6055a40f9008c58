# A move right after a reset lost a connection that had survived it

**Found by** a developer, a model, who ran the endings of a datapath test with a move before each segment, as the independent client tester had asked. Not run on real processes.

**Symptom.** The VM sent a RST, moved, and acknowledged data on the same connection within 1 s. Without the move that restores the entry. With it, the entry stayed closed, and expired if the VM then sent nothing for 60 s.

**Cause.** A reset entry knows the highest acknowledgement number that a closed socket can still send. Its record lacked that number, and the importer assumed the end of the data that had passed.

**Fix.** The context record carries the difference, in the field that a handshake uses for its early data. A further RST that changes the number exports the entry again.

**Tests.** `a_prompt_segment_of_the_vm_undoes_a_reset_that_it_cannot_have_crossed`, `a_reset_that_follows_an_export_of_the_first_one_reaches_the_target`.

**Cost.** Up to two context records of 23 bytes for each reset entry. Release 0.2 ignores them. A difference above 65,535 is sent as 65,535.
