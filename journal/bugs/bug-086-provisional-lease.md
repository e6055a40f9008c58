# Provisional leases lasted for a whole outage

**Found by** the tester of known issues, a model. A gap of 1.5 s to the witnesses dropped all traffic under a lease of 5 s.

**Cause.** Only a relay's answer ended them.

**Fix.** A witness that no leader has queried for 3 s grants full leases, because no change can be waiting.

**Tests.** `provisional_leases_end_when_the_store_does`. `provisional_leases_last_until_the_host_reaches_a_relay` replaces a test that required the old behaviour; it now keeps the store running. Case: `provisional_lease_outlasts_outage`.

**Cost.** After such an outage, a host that reaches no relay can delay one more change by a full lease.
