# A host tried every other relay before its restarted one

- **Found by** an independent tester of the fixes, a model, on real processes. A regression of ea059deb.
- **Symptom.** Hosts that could not reach another zone's relays kept one link for 40 s after their own relay's restart, against 2 s before. A rolling restart of their two relays dropped permitted traffic for about 5 s (P6).
- **Cause.** The restarting relay's TCP reset counted as a refusal, which sorted it behind every untried relay. Each unreachable one then held the second slot for the handshake timeout.
- **Fix.** While a link is missing, two orders alternate: fewest refusals, and rank alone, as before ea059deb. If one has no candidate because its attempt is pending, the other is used. A pending attempt keeps its refusal count, so retries of unreachable best relays do not hold up the others.
- **Tried.** Alternating with two working links too changed the jitter of later attempts, and one seed of `restarted_host_keeps_its_gate_if_its_store_node_hangs_while_the_relays_are_full` failed.
  The selection with two links is now unchanged. That seed showed an older bug, which is still open: a host has one link for up to about 2.5 s after it connects.
- **Not taken.** The tester proposed not to count a reset, and to forget the count of a relay that leaves the directory. By reading, that leaves a relay that was briefly full or unreachable waiting, and relays behind a rejecting firewall take turns again.
- **Tests.** `host_returns_to_its_restarted_relay_before_it_has_tried_every_other` covers resets, timeouts and full relays on both sides. `retries_of_the_best_relays_do_not_keep_a_host_from_the_others` covers the opposite direction.
- **Cases.** `restarted_relay_waits_behind_unreachable_relays`, `rolling_relay_restart_drops_partitioned_hosts`.
- **Cost.** No format or message changes. Attempts at a second link are still about 1.5 s apart, but go on while one is pending. Passing a relay that resets, or a full one for the second time, can take two attempts in place of one.
