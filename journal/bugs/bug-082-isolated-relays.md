# Agents stayed on relays that were cut off from the store

**Found by** the independent lease tester, a model. A restarted agent got no session, and a recovered VM's gate never opened.

**Cause.** Only a floor made an agent leave its relays. An agent without a session has none, and nothing awaited the entry that activates a grant.

**Fix.** A relay without a leader answers a request for a session with `AvoidRelay`, and the agent then tries others, with a backoff. From feature level 3, an activation is a change of its host, unless the host has confirmed a handoff. A plain timeout, tried first, also moved agents that were only waiting for a busy leader.

**Tests.** `restarted_agent_leaves_relays_that_are_cut_off_from_the_store`, `activation_reaches_a_host_whose_relays_are_cut_off_from_the_store`. Cases: `restarted_agent_stays_on_isolated_relays`, `activation_lost_behind_isolated_relays`.

**Cost.** During a store outage, each agent without a session changes relays about every 16 s. An activation counts as a waiting change.
