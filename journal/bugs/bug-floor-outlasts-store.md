# A floor that outlasted the store stopped a healthy host

- **Found by** the independent core tester, a model.
- **Symptom.** The relays hung, a rule changed, and the store failed 0.6 s later. Every VM of that host dropped its traffic until the store returned.
- **Cause.** The leader committed the floor after 200 ms. The host learns of a floor only at its next renewal, and only a store node can help to meet it.
- **Fix.** While the host's relays are not prompt, the floor is tentative for two thirds of a lease: the witnesses refuse below it only while the leader repeats it.
  The refusal makes the host look for another relay, and lets its lease run down as before. A fence still needs the committed floor, so no rule of P1 to P5 has changed.
- **Rejected.** Letting witnesses suspend a committed floor that no leader has confirmed: restarts and new sets would have needed new safety rules.
- **Tests.** `store_that_fails_just_after_the_relays_stops_no_host`, `host_that_renews_behind_failed_relays_delays_a_change_by_one_lease`. Case: `floor_before_store_outage_stops_healthy_host`.
- **Cost.** The service `witness-feed/2`. Until the witnesses are upgraded, a host that renews behind failed relays delays a change by up to two thirds of a lease more.
