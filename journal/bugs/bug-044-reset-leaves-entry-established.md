# A valid remote RST left the entry established for five days

**Found by** the independent packet tester, a model.

**Symptom.** The guest accepted a RST, and the entry stayed. Denied connections on its ports passed, and such entries filled the table.

**Cause.** The entry had one expected sequence number. A segment of the VM that crossed newer data moved it back, it stopped at a gap, and a change of it was never exported. Any segment of the VM undid a reset, also one that had only crossed it.

**Fix.** An entry keeps the VM's last acknowledgement and the end of the remote data, and a RST matches either. That end follows data across gaps of up to 64 KiB. A segment of the VM undoes a reset only after 1 s. An exported entry is exported again when that end changes, and a late record advances the number. The second number replaces the entry's stored hash, so the size and both formats are unchanged.

After a gap of over 64 KiB the end is known again only once the VM has acknowledged close to it. A RST before that is missed, unless the peer repeats it in answer to a segment of the VM.

**Tests.** `a_reset_that_the_vm_accepts_closes_its_entry`, with a move before each segment; `a_busy_connection_outlives_a_reset_that_the_vm_has_ignored`.

**Cases.** `remote_reset_leaves_entry_established`, `migration_keeps_stale_tcp_sequence`, and the new `lossy_resets_close_entries`, all with Linux at each end. With 4% loss, release 0.2 kept 6 of 98 reset connections, and this one none of 383.

**Cost.** A few more instructions for each tracked packet, and one hash for each removal. During a staging, each TCP connection that receives data is sent every 100 ms, and the handoff and a takeover's pause carry those that received data since the previous export: 23 or 47 bytes each. Exporting and importing 32,768 took 3.6 ms in a test build on a busy machine.
