# Choosing relays

## Problem

Four known issues had one cause: with a working link, an agent had one timer of about 1.5 s for every further attempt, and each earlier fix changed which relay got that attempt.
By rank, the best relays took turns for ever while they were full. By fewest refusals, a restarted relay waited behind every unreachable one. The last fix alternated between the two orders.

| Known issue | What the one timer did |
|---|---|
| `rolling_relay_restart_drops_partitioned_hosts --fast` | A restarted relay shared the attempts with ten unreachable ones, and had a backoff of up to 4.8 s |
| `host_stays_on_store_nodes_behind_full_relays` | Two admitted links cleared the refusal counts, so the same full relays took turns |
| `host_keeps_its_gate_if_its_relay_hangs_before_its_second_link_opens` | The second link waited 0.75 to 2.25 s, also on an idle relay |
| `full_primary_role_denies_second_link` | Not the timer: the best relay was only ever asked for the primary role |

## Decision

The two needs have separate rules, in `uplinks/dialing.rs`. The refusal counts and the alternation are gone.

- **The two best relays have their own backoffs** while a link is missing. The limit is 0.8 s if no handshake took place, because such an attempt costs a relay nothing, and stays 3.2 s for a full relay.
- **Without any link, their failures do not count once they have worked.** After a restart of every relay, a host tried all others first, 250 ms apart from the second round on.
- **One search covers the others,** longest-waiting first. It cannot starve a relay, with one link or with two.
- **The second link follows the first one's admission.** The fixed delay left the relays to hosts without any link. The admission does that too, because a relay answers a ping after the handshakes that arrived before it, and costs one round trip on an idle relay.
- **After a refusal as a primary, a host with one link asks for the secondary role.**

## Options that were not built

| Option | Why not |
|---|---|
| Relays count links and not roles | `--max-hosts` bounds the hosts to which a relay writes every effect. A store node could get 3,000 in place of 1,500. It also needs new relays, where the agent's rule works with those of 0.3 |
| Dial every due relay that would improve the links | With one link, that is every relay. With 11 of 12 relays full it makes 3.4 handshakes a second for each host, by arithmetic, against 1.3 with the search and 0.8 before |
| Ask for the secondary role with two links too | A host would replace both links by secondaries, and then promote one, which bypasses the capacity |

## What remains

A host still has one link for a round trip after it connects, and for one attempt more for each full relay that ranks before its second. An unreachable one costs about 1.5 s. Its gates are usually still closed then.
A relay that is full of secondaries is not asked for the primary role, because that would make a store node or a distant relay the host's primary for good.
