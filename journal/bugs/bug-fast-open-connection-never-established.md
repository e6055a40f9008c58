# A TCP Fast Open connection that lost a segment was never established

**Found by** the independent tester of the packet fixes, a model. A regression of the fix for bug 45.

**Symptom.** The connection was cut after the handshake timeout. A server with data in flight also stayed evictable.

**Cause.** Only an acknowledgement of the VM's last segment counted, and a retransmission moved that number back.

**Fix.** The entry keeps the range that the VM has sent since its SYN, up to 64 KiB, and any acknowledgement in it counts. A fixed window would have let a blind flood establish entries. The range's length moves in a chunk's context record, so no format version changes.

**Tests.** `an_acknowledgement_of_any_early_data_establishes_the_entry_and_no_other_does`.

**Cases.** `fast_open_connection_never_established`, also with `--inbound`.

**Cost.** The length takes half of the field for the remote number, so a RST without an ACK matches a half-open entry on 16 bits. That entry has the same timeout and eviction class when it is reset, and the handshake's completion undoes the reset. A half-open entry with early data takes up to 46 more bytes in a chunk.
