# A rolling restart of a zone's relays dropped traffic

- **Found by** an independent tester of the fixes, a model, on real processes. A regression of ea059deb.
- **Symptom.** Hosts that reached only their zone's two relays and the witnesses dropped permitted traffic for about 5 s (P6), when the second relay stopped 10 s after the first had returned.
- **Cause, fix, tests and cost** are those of [the restarted relay that waited behind unreachable ones](bug-restarted-relay-waits-behind-unreachable-relays.md).
- **Case.** `rolling_relay_restart_drops_partitioned_hosts`.
