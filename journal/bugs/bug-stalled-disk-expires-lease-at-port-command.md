# A port command or a reload on a stalled disk stopped every VM of the host

**Found by** an independent tester, a model.

**Symptom.** With a stall of 12 s in the data directory, an attachment, a detachment, a reload or a new link stopped another VM's traffic for 7 to 9 s.

**Cause.** The thread that renews the lease wrote the port file and the flow caches' record, recorded the runtime directory after a takeover, checked the certificate files at each handshake, and started the successor.

**Fix.** Each of those runs on a blocking thread, and a [lint](../agent-event-thread.md) bans such calls. A port command runs to its end even if its client disconnects, and a takeover waits for it, so the file and the datapath stay equal.
A handshake waits 500 ms for the check of the certificate files, and then uses the last credentials.
The loaded credentials have a lock of their own, which no file access holds.

**Rejected.** Answering a port command before its write: a crash would lose a port that was confirmed.

**Tests.** `other_tasks_run_while_a_write_of_the_port_file_is_stalled`, `agent_opens_links_and_runs_its_tasks_while_a_read_of_its_credentials_is_stalled`; the case `stalled_disk_expires_lease_at_port_command`.

**Cost.** A reload is refused if a port command takes over 5 s. Each of those writes, and each handshake of an agent, wakes a thread.
