# A relay that hangs before the second link opens can close a gate

- **Found by** a developer, a model, in the simulation. It was not reproduced on real processes. The same seed fails before and after the repair of the restarted relay's wait.
- **Symptom.** P6, with a lease of 2 s and an index that takes 0.9 s to build. The host's only relay hangs just after a renewal, 1.8 s after the agent's restart, and a rule changes. The gate closes shortly before the index is ready.
- **Cause.** The second link waits for 0.75 to 2.25 s, and three full relays add 0.2 s. Until then, the host learns of no change.
- **Not fixed, and not attempted.** The delay leaves the relays to the hosts without any link after a large failure, and a shorter one would only narrow the interval.
- **Test,** expected to fail: `host_keeps_its_gate_if_its_relay_hangs_before_its_second_link_opens`. It runs up to 1,000 seeds of the scenario of
  `restarted_host_keeps_its_gate_if_its_store_node_hangs_while_the_relays_are_full`, whose ten seeds pass. A change of the agent's timing can move one of those ten onto this bug.
