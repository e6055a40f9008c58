# A reload with many connections let the lease expire

**Found by** an independent tester, a model.

**Symptom.** With 12.5 million connections and a lease of 500 ms, the reload failed as documented, and every VM was dropped for 0.4 to 0.7 s.

**Cause.** The timeout that protects the lease covered the channel's reads and writes, but not the export of the tables.

**Fix.** The export ends at half of that timeout, which leaves the rest for encoding and sending it.

**Rejected.** Sending the tables in the preload rounds would also let such a host reload. It needs the successor's datapath before the snapshot, and a new format. Not built.

**Tests.** `no_chunk_is_exported_after_the_deadline_has_been_noticed`; the case `reload_with_full_tables_expires_lease`.

**Cost.** A reload fails if the export needs over a quarter of the remaining lease.
