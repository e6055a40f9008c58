# The store kept a serial that its host did not use

- **Found by** an independent tester of the fixes, a model. The fix for [a revoked host](bug-revoked-host-in-relay-outage.md) made the record matter.
- **Symptom.** A host returned to an earlier certificate. In a relay outage it was fenced if the unused serial was revoked (B7), and kept forwarding if its own was (I12). Rotated hosts stopped if their old serials were revoked 7 s later.
- **Cause.** One record served to bar renewals of replaced certificates and to name the serial in use, so an earlier certificate's report was refused. A rotation was reported at a random time within 10 minutes.
- **Fix.** A host's report always replaces the serial, and the record keeps the latest issuance, which still bars the renewal. The log's rules and formats are unchanged. An agent checks its files every second, reports a changed serial after 4 ms per host index, and retries within seconds.
- **Tests.** `record_follows_a_host_to_a_later_certificate_and_back`. Cases: `earlier_certificate_fences_healthy_host`, `earlier_certificate_escapes_revocation`, `unreported_revoked_host_forwards_in_relay_outage --connected` (also `--replaced`).
- **Cost.** Whoever holds a host's earlier, unrevoked key can put its serial into the record, until the host's next report.
- **Remainder.** A host that has not reported, as without a path to the store nodes, was still judged by its old serial, until [a later fix](bug-unreported-revoked-host-forwards.md).
