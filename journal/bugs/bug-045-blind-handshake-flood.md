# A blind flood of SYN and ACK pairs filled the table for five days

**Found by** the independent packet tester, a model.

**Symptom.** After 300,000 forged pairs, every new connection of the VM was `table_full`, although the guest had accepted none.

**Cause.** Any ACK of the originator after any reply established the entry.

**Fix.** During the handshake the entry keeps the end of the VM's last segment, other than a RST, and only a remote segment that acknowledges it counts. That holds for outbound and simultaneous opens too, and the number moves with the entry. The VM's own segments are no evidence, because a blind sender can draw a challenge ACK from it. A half-open entry from release 0.2 lacks the number, so its first packet is judged as that release did.

**Tests.** `a_blind_sender_establishes_no_entry`, `every_kind_of_handshake_establishes_its_entry`.

**Cases.** `blind_handshake_flood_fills_table`, with a Linux guest.

**Cost.** The parser reads one more TCP field.

UDP had [the same fault](bug-forged-udp-streams.md).
