# A host far from its relays, or near only one witness, lost its lease

- **Found by** a developer in the simulation (the relays), and an independent tester of the fixes (the witness); both are models.
- **Symptom.** With a round trip of 500 ms and continuous changes, a healthy host went on probation. It dropped 9% of its packets in the first case, and up to all in the second.
- **Cause.** The agent [stated a round trip](bug-distant-host-cannot-hold-lease.md) only for the first reply to a renewal. A change needs a relay, and a lease needs a majority.
- **Fix.** It samples the reply that completes a majority, and also its pings of each relay. It states the longer of that and the round trip to its nearest working relay.
  The pings of an idle or late host give the first sample, and a slow relay is pinged each second. A witness accepts a notice that its request has overtaken.
- **Tried and failed.** A ping whenever the leader switches links, to learn sooner: `host_that_loses_every_relay_delays_changes_by_one_lease_in_all` then failed, and the cause was not found.
  A host that became distant under continuous changes could therefore still go on probation, until [a later fix](bug-takeover-of-distant-host.md).
- **Tests.** The simulation's `host_that_is_distant_only_from_its_relays_*`, `late_pongs_count_only_if_the_host_was_running`, `one_near_witness_*`. Cases: `host_far_from_relays_loses_lease`, `distant_host_with_near_witness_loses_lease`.
- **Cost.** One ping a second on each slow link. A host whose relays all answer slowly counts as distant, and can then delay a change by four round trips.
