# During an election, an evacuation chose a dead host

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** VMs were staged on a host without power, or with `--cold` placed there.
- **Cause.** A regression: so that it works while the leader does not reach the witnesses, the command took unknown hosts with a route for targets. Just after an election, all are unknown.
- **Fix.** It first waits up to 2 s for every state to be known.
- **Tests.** `hosts_whose_witnesses_the_leader_does_not_reach_are_evacuated_but_not_cold` checks the wait. Case: `evacuation_after_election_chooses_dead_host`.
- **Cost.** 2 s while any host stays unknown.
