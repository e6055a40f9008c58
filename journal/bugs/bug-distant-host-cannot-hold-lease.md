# A distant host went on probation, and could not hold that lease

- **Found by** the independent core tester, a model.
- **Symptom.** With a round trip of 500 ms and continuous changes, a healthy host dropped all traffic.
- **Cause.** The leader counted the round trip as a stall, and the lease of probation was shorter than the round trip.
- **Fix.** The agent measures its round trip to the witnesses, and states it from 100 ms in a datagram of its own. A late reply counts only if the agent was running and found it missing.
  The leader starts the host's lateness that much later. Witnesses make a short lease last four round trips, but never longer than the cluster's.
- **Rejected.** Inferring the distance from the delays of changes: a host that stalls at each change looks the same.
- **Tests.** The simulation's `distant_hosts`, and `late_replies_count_only_if_the_host_was_running`. Case: `distant_host_cannot_hold_lease`.
- **Cost.** A distant host sends twice the datagrams, and a stalling one of those delays a change by four round trips. A witness of 0.2 counts the new datagram as ignored.
- **Later.** A host that is near its witnesses and far from its relays was [fixed next](bug-host-far-from-relays.md).
