# A DNS outage stalled the IPFIX output, which lost records

**Found by** an independent tester, a model.

**Symptom.** Records were up to 20 s late, and 35,400 of 135,000 were lost, although the collector's address was known.

**Cause.** The output's thread called `getaddrinfo` once a second, before it sent.

**Fix.** It uses the [name cache](../name-cache.md), and waits only for a name that has never had an address.

**Rejected.** Resolving once: a collector that moves would get nothing.

**Tests.** `messages_go_to_the_last_address_while_a_lookup_is_pending`; the case `dns_outage_loses_ipfix_records`.

**Cost.** A changed address takes effect up to one second later.
