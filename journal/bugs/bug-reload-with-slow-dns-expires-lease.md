# A reload while DNS was slow stopped every VM of the host

**Found by** an independent tester, a model.

**Symptom.** The reload succeeded, and the host dropped everything until a lookup of the witnesses' names returned.

**Cause.** The successor started without addresses, and first resolved them after the commit point.

**Fix.** The snapshot carries the [name cache](../name-cache.md). After a predecessor of 0.4, the successor needs addresses for a majority of each witness set before the commit point.
If they take over 50 ms, it gives the takeover up, waits for its lookups while the predecessor continues, and tries once more.

**Rejected.** Resolving before every takeover: it would delay or fail a reload that needs no name server.

**Tests.** `successor_has_the_addresses_without_a_lookup`, `request_goes_to_every_inherited_address_while_lookups_fail`, `takeover_needs_addresses_for_a_majority_and_a_later_attempt_has_the_slow_answers`; the case `reload_with_slow_dns_expires_lease`.

**Cost.** One extension field of the snapshot. A reload from 0.4 fails while no name server answers.
