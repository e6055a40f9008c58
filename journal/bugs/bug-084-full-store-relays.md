# A host below its floor found the store nodes full

**Found by** the tester of known issues, a model. It dropped all traffic for a whole relay outage. With a lease of 300 ms or less, hung relays dropped traffic briefly too (the independent core tester).

**Cause.** Store nodes admitted hosts in order of arrival. An agent waited a fixed 250 ms before it left its relays.

**Fix.** A full store node that the directory omits admits a newcomer in place of its oldest link. The agent waits at most a quarter of its lease.

**Tests.** `host_below_its_floor_is_admitted_by_a_full_store_node`, `host_with_a_short_lease_leaves_hung_relays_in_time`. Cases: `floor_with_full_store_relays_drops_host`, `short_lease_ends_before_relay_fallback`.

**Cost.** During such an outage, hosts take turns at the store nodes.

**Open.** `floor_before_store_outage_stops_healthy_host`: a floor that is committed just before the store fails cannot be met. A witness cannot withdraw it, because it does not know whether the change was acknowledged. A notice to the host that precedes the floor would narrow the window, and needs a new message.
