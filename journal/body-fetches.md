# Repeated fetches collapsed the cold start

## Problem

With stateless relays, a cold start got two to three times slower than in 0.1. The relay's window of 512 KiB was the suspect, and that guess
was wrong. `strace` on a starved machine showed agents sending the same fetches again and again. Each fetch had its own timer, a busy relay
looked like a dead one, and every repeat made the relay busier.

## Options

2,500 hosts with their stores and relays on one 8-core machine. 0.1 was built with link-time optimization, and the others without.

| Variant | Cold start, seconds | Dropped VM-seconds |
|---|---|---|
| 0.1 | 28, 30 | |
| Each fetch is repeated on its own timer (3217d3a) | 261; a second run had not finished after 600 | 580,964 |
| No repeat on a relay that still answers, with a timer per fetch | 58, 80 | 0; 689,420 |
| **The same, with one timer and one backoff for all of a host's fetches** (ee9efbc) | 45, 39, 51, 27 | 0 |

An agent can stop repeating only if silence means failure. So a relay now answers every fetch, with a refusal if it has no store node, has tried
three times or has too many misses.

## A relay that fails during a fetch

A replacement took 549 ms at 1,000 hosts when a relay lost the store nodes: that relay still answered pings, so its agents waited 500 ms for its refusal.
By reading, a relay that stalls after its first ping is tested again only after 1.3 s.

| Option | Result |
|---|---|
| Agents ping throughout a transfer | Not built. A wide replacement would add two pings per host and interval, and a cut-off relay answers them |
| A relay refuses once no store node has pinged for 100 ms | Not built. It misses a relay that cannot send, and a busy link would cause refusals |
| **The leader names the stalled relay to the hosts that report an unfinished fetch** | Chosen. It already tests every relay each 20 ms. It does so only for up to 512 hosts, a limit that was not tuned, so that it cannot double a cold start's load |

In `link-pairs relay store`, the slowest change of the three directions went from 529, 559 and 532 ms to 26, 29 and 46, in one run each. A run of all pairs on a far busier
machine still had 712 in one direction, and as much in pairs that share no link. A relay that loses only the follower that it fetches from still waits 500 ms.

## What remains

At 30,000 hosts on 79 machines, three cold starts took 80, 82 and 105 s, against a goal of 60. No machine was saturated in the first, whose phases were:

| Phase | Seconds | Bound by |
|---|---|---|
| Policies | 32 | The driver sends 5 GB of JSON in eight requests at a time |
| VMs | 22 | One apply thread on each store node |
| Bodies and indexes | About 16 more | The store nodes' tunnels, at 80% |
| Probing 600,000 gates | About 10 | The driver's tunnel, at 73% |

An agent still visits every unsettled VM on each event. On one machine with 5,000 hosts, zeroing new pages is the largest single cost, at 14% of the samples.
