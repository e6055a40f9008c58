# A host behind an isolated store node closed a gate

- **Found by** the simulation: seed 58354, the one failure in 100,000 seeds at 7c468235. It was not reproduced on real processes.
- **Symptom.** P6: a host without a fault closed a gate. Its only link went to a store node that was cut off, so it learned of the changes from its floor, too late to fetch and index them.
- **Cause.** It had been without a second link for 19 s, and would never have got one.
  - With one working link, an agent tried its two best relays that were not in their backoff. A backoff ended before the next attempts, so three full relays took turns. Unreachable relays did the same.
  - A full relay accepts a link, sends its directory, and closes the link at the subscription. The agent took the directory for success, and gave up a working link for it.
- **Fix.** While a link is missing, the listed relays that have refused least come first. A link is given up only once the two better ones have answered a ping, which follows the subscription.
  A full relay's first refusal does not restart the delay of the second link.
- **Tried.** With the first rule alone, the host reconnects to a store node every 3 s. Without the third, a restarted host had one link for about 4 s, and closed its gate in 26 of 30 seeds if that store node hung; with it, in none.
  Preferring store nodes more strongly below the floor still left 13.
- **Tests.** The scenario `host_behind_an_isolated_store_node_keeps_its_gate_while_the_relays_are_full` replaces the seed. Also `restarted_host_keeps_its_gate_if_its_store_node_hangs_while_the_relays_are_full`,
  `host_that_cannot_reach_the_dedicated_relays_has_a_second_route`, `host_that_full_relays_refuse_settles_on_two_others_and_does_not_reconnect` and `host_with_one_link_does_not_try_the_unlisted_store_nodes`. Each rule has a mutation that they catch.
- **Cost.** No format or message changes. A replaced link stays open for one more round trip. A host whose relay is down for some seconds takes another meanwhile, which is one more handshake.
  Each full relay still delays the second link by up to a second, and an unreachable one by longer. Until then, the host depends on its floor.
- **Load on the store nodes.** The rules choose only among listed relays, and the store nodes are listed only if they have room for the whole fleet. The table counts the attempts after the first of 30,000 agent state machines
  in one minute, before → after. Each ran alone against 12 scripted relays and 3 unlisted store nodes, without a session, so this measures no handshake and no fallback below a floor.

| Full relays | Attempts at store nodes | Attempts at relays | Links that agents gave up |
|---|---|---|---|
| 0 | 0 → 0 | 35,985 → 35,985 | 5,985 → 5,985 |
| 6 | 0 → 0 | 792,077 → 654,826 | 139,066 → 4,536 |
| 11 | 0 → 0 | 1,277,163 → 1,431,339 | 1,602 → 0 |
| 12 | 24,015 → 24,015 | 1,826,789 → 1,893,943 | 0 → 0 |
