# A host that reached only the witnesses was judged by its old certificate

- **Found by:** the developer of [the fix for revoked hosts](bug-revoked-host-in-relay-outage.md), a model, as its remainder.
- **Symptom:** in a relay outage, a host without a path to the store nodes kept forwarding after its new serial was revoked (I12), and stopped after its old one was (B7).
- **Cause:** the leader knew a host's serial only from a report over a link, and a lease needs no link.
- **Fix:** a host states a digest of its serial to the witnesses, in a datagram under its session's key. Once any serial is revoked, the leader asks the witnesses for the statements of late hosts, and fences a host whose newest statement is revoked. The floor and its wait are unchanged.
- **Remainder:** a statement also overrode a revoked record at first. [That was undone](bug-stale-serial-statement-overrides-record.md), so `--replaced` is a known issue again.
- **Rejected:** passing the link's serial from the relay. No relay or store node ever sees a certificate that is installed during the outage, and a witness has no TLS link to a host. So the statement is the host's own, like the revision in its renewals.
- **Tests:** `host_that_reaches_only_the_witnesses_is_fenced_by_its_unreported_certificate`, with 25-revoked-hosts.toml.
- **Cases:** `unreported_revoked_host_forwards_in_relay_outage`.
- **Cost:** witnesses receive an eighth more datagrams, and those of release 0.2 count them as ignored. An agent checks its certificate's files four times a second. `epochwall/witness-feed/2` has two more messages.
  The record still decides for an agent or witnesses of release 0.2, and for up to eight renewals after every witness that the host asks has restarted.
