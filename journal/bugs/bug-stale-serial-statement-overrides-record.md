# An outdated statement of a serial overrode the store's record

- **Found by:** an independent tester of the fixes for reconciliation and revoked hosts, a model.
- **Symptom:** in a relay outage, with witnesses that ran release 0.2 or had just restarted, a rotated host kept forwarding after its new serial was revoked (I12), and stopped after its old one was (B7).
- **Cause:** [the fix for unreported serials](bug-unreported-revoked-host-forwards.md) preferred any statement to the record. A witness that the host no longer asked kept its statement for good, and so did the leader.
- **Fix:** a host counts as revoked if its record or its statement is. A statement expires at a witness after three leases, and at the leader a lease after the last answer that contained it.
- **Rejected:** letting a statement clear a revoked record if it is recent, or names a later issuance. Either can be outdated, and a revoked host would then forward for longer than without statements.
- **Tests:** `statement_of_another_certificate_does_not_override_a_revoked_record` and `statement_that_a_host_no_longer_repeats_expires`, with 25-revoked-hosts.toml.
- **Cases:** `stale_serial_statement_overrides_record`, also with `--replaced` and `--restart`.
- **Cost:** `unreported_revoked_host_forwards_in_relay_outage --replaced` is a known issue again, and its half of the simulation's test is gone; the other half's timing changed. A host stops likewise if its old serial is revoked before its statement has expired, and no witness holds the new one.
