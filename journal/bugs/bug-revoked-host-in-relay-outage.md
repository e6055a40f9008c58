# A revoked host forwarded for a whole relay outage

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** With the relays down and more hosts than the store nodes serve, a revoked host renewed its lease without end (I12).
- **Cause.** A revocation ends a lease only as a change that the host cannot receive, and no renewing host got a floor while the relays were insufficient.
- **Fix.** A host whose recorded certificate is revoked, and that lacks a change and a working route, gets a floor after 200 ms, whatever the relays' state and however many hosts are late. It is an ordinary floor, so the lease is waited out as before.
  An agent also notices its first session within 20 ms instead of 5 s, and so reports its serial sooner.
- **Tried and failed.** Exempting hosts with `is_path_healthy`: that is also true for a host without any route.
- **Rejected.** Ending or barring the session in the revocation's entry. The record can lag a rotation by 10 minutes, so the documented "rotate, then revoke" would stop healthy hosts.
- **Tests.** The simulation's `revoked_hosts`, mutation 25-revoked-hosts.toml, and the case `revoked_host_forwards_in_relay_outage`.
- **Cost.** A host that has rotated and not yet reported its certificate stops if it misses a change in a relay outage after the old serial is revoked.
- **Remainder.** The leader cannot map a serial that no host has reported to a host. See verdicts-jobs.md, and [the later repair](bug-stale-host-certificate-record.md).
