# A connection that reused a stale entry had no flow record

- **Found by** an independent tester, a model.
- **Symptom.** Five connections from one port, each lost without a FIN or RST, had one record.
- **Cause.** The guest's SYN or SYN-ACK took over the established entry, and only packets without an entry were logged.
- **Fix.** Such a segment with a new sequence number writes a `new` record and counts a hit. The flow cache leaves a SYN-ACK on an established entry to the agent.
- **Rejected.** Logging the remote SYN, which may be a delayed duplicate.
- **Tests.** `each_connection_that_reuses_an_established_entry_has_one_record_and_one_hit`. Case: `reused_port_has_no_flow_record`.
- **Cost.** One flag test for each SYN-ACK, and a map item for each reused entry.
