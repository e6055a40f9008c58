# A move forgot the VM's last acknowledgement

**Found by** a developer, a model, by reading.

**Symptom.** After a move with unacknowledged remote data, a valid RST left the entry established.

**Cause.** A record had the distance to the last acknowledgement only for an entry that was already reset.

**Fix.** Every established entry's record has it, in 32 bits, and a new acknowledgement marks an exported entry for the next export.

**Tests.** `a_reset_at_the_last_acknowledgement_closes_the_entry_after_a_move`, `an_acknowledgement_after_the_last_export_reaches_the_copy`. Case: `move_forgets_last_acknowledgement`.

**Cost.** Up to two more records of 23 bytes for a connection with unacknowledged data, and one more comparison for a packet of an exported entry. Release 0.2 ignores the distance.
