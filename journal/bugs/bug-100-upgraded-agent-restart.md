# An upgraded agent could not restart during the upgrade from 0.1

**Found by** the independent operator tester, a model.

**Symptom.** The restarted agent dropped all traffic until the old relays were upgraded.

**Cause.** A new process knew only its seeds, which were relays of 0.1.

**Fix.** An agent without a directory also tries the store nodes in its witness record, after its seeds.

**Test.** `restarted_agent_whose_seeds_are_down_connects_to_the_store_nodes_of_its_witness_record`. Case: `upgraded_agent_cannot_restart_during_upgrade`.

**Cost.** Agents that restart while their seeds are down connect to store nodes.
