# A running host counted as silent just after an election

- **Found by** the independent leads and operator testers, all models.
- **Symptom.** `--cold`, `host remove` and the fence request accepted it. A later tester, also a model, showed the same for every host of release 0.1 during its upgrade.
- **Cause.** Every session that was not known to be live was silent.
- **Fix.** The state `unknown`. `silent` needs a lease of evidence (leader/liveness.rs). The three commands wait for a known state, and refuse an unknown one.
- **Tests.** `host_is_unknown_until_it_has_not_reported_for_a_lease_after_an_election`, `host_that_has_just_lost_its_routes_is_not_silent`, `host_that_inherited_witnesses_may_renew_is_not_silent`.
- **Cases.** `cold_evacuation_moves_live_host_after_election`, `host_remove_succeeds_after_election`, `host_fence_ends_live_session_after_election`, `running_released_host_counts_as_dead`.
- **Cost.** A crashed host is silent only after a lease. The API has a new value of `state`.

That value [broke the programs of release 0.2](bug-previous-client-fails-on-unknown-host.md).
