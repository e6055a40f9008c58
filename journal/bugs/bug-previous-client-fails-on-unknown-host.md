# Programs of release 0.2 failed while any host was `unknown`

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** `host list` and `host evacuate` of 0.2 exited with 1 for a lease after an agent's crash, and after each election.
- **Cause.** The fixes of bugs 92 and 114 added a state and a null that 0.2's types refuse.
- **Fix.** Only a request with `Epochwall-Unknown-State: true`, which the new client sends, gets them. Any other gets `live` and 0, and first waits up to 2 s for a new leader's witnesses.
  0.2's `--cold` refuses a live host, and would have taken the VMs of a silent one. The filter `state=live` still omits unknown hosts, and the store's own guards use the true state.
- **Rejected.** Omitting the host would let the evacuation of its rack succeed without it. Waiting for a known state has no end for a host that reaches no relay.
- **Tests.** `unknown_host_is_live_only_for_a_client_that_cannot_read_that_state`. The cases' drivers and the command tests send the header.
- **Cases.** `previous_client_fails_on_unknown_host`.
- **Cost.** For one lease after a crash, a program of 0.2 can choose that host as a target, as it always could after a power loss. Its placement then times out.
