# Takeovers put a distant host on probation

- **Found by** an independent tester of the lease fixes, a model.
- **Symptom.** On a host with a round trip of 500 ms and continuous changes, one or two takeovers led to probation, and each later one dropped traffic for 0.15 to 0.4 s.
- **Cause.** A successor needs several round trips for its first link, of which the leader excused one. Delays from before the leader knew the round trip counted in full.
  And under continuous changes nothing pinged a new link, so the successor of a host that is far only from its relays stated no round trip.
- **Fix.** A delay counts only beyond four round trips, the shortest lease that probation could give that host. The sum uses the latest round trip, also for earlier delays,
  and a probation that it explains ends at once. The agent pings each new link once, so no samples have to be passed on and the takeover format stays.
- **Tried and failed.** The leader's rule alone: the simulation still put a host near its witnesses on probation. A first ping with the usual timeout: a relay that was slow to answer lost its new link.
- **Tests.** The simulation's `takeovers_do_not_put_a_distant_host_on_probation`, `host_that_is_distant_only_from_its_relays_*`, `host_that_becomes_distant_*` and `distant_host_that_keeps_stalling_*`.
  Case: `takeover_of_distant_host_drops_traffic`.
- **Cost.** One ping for each link. A distant host's stalls of up to five round trips never lead to probation. A host that suddenly becomes distant can be on probation until it has two samples,
  or for the usual minute if the leader changes meanwhile.
