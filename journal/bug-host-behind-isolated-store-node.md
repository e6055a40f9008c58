# A host behind an isolated store node closed a gate

- **Found by** the simulation: seed 58354, the one failure in 100,000 seeds at 7c468235. It was not reproduced on real processes, and it is not known whether earlier builds have it.
- **Symptom.** P6: a host without a fault closed a gate.
- **Cause,** from the trace. The host used the relay in a store node that was then cut off from the others. Every dedicated relay was full, and refused it for 4 s. It turned to the other store nodes only
  once the witnesses refused its renewal, and closed the lagging gate 0.7 s later, while it still fetched and indexed the missed changes.
- **Not fixed, and not attempted.** It could try the other store nodes as soon as the dedicated relays refuse it.
- **Test,** expected to fail: `host_behind_an_isolated_store_node_keeps_its_gate_while_the_relays_are_full`.
