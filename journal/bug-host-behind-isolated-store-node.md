# A host behind an isolated store node closed a gate

- **Found by** the simulation: seed 58354, the one failure in 100,000 seeds at 7c468235. It was not reproduced on real processes.
- **Symptom.** P6: a host without a fault closed a gate. Its only link went to a store node that was cut off, so it learned of the changes from its floor, too late to fetch and index them.
- **Cause.** It had been without a second link for 19 s, and would never have got one.
  - With one working link, an agent tried its two best relays that were not in their backoff. A backoff ended before the next attempts, so three full relays took turns. Unreachable relays did the same.
  - A full relay accepts a link, sends its directory, and closes the link at the subscription. The agent took the directory for success, and gave up a working link for it.
- **Fix.** While a link is missing, the listed relays that have refused least come first. A link is given up only once the two better ones have answered a ping, which follows the subscription.
  The first rule alone is not enough: the host then reconnects to a store node every 3 s, and the scenario still fails.
- **Tests.** The scenario `host_behind_an_isolated_store_node_keeps_its_gate_while_the_relays_are_full` replaces the seed, and fails without either rule. Also `host_that_cannot_reach_the_dedicated_relays_has_a_second_route`,
  `host_that_full_relays_refuse_settles_on_two_others_and_does_not_reconnect` and `host_with_one_link_does_not_try_the_unlisted_store_nodes`. 12,000 seeds pass.
- **Cost.** No format or message changes, and the interval between attempts is the same. A replaced link stays open for one more round trip. A host whose relay is down for some seconds now takes another meanwhile,
  which is one more handshake. The second link takes about 1.5 s longer for each relay that refuses, and until then the host still depends on its floor.
