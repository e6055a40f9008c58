# Heavy tenants and overload

The tables are from `scripts/benchmark_tenants.py` on an idle 32-core AMD EPYC VM, without link-time optimization. Each cell has three runs; times are in ms.

## Refusing before the queue is long

**Problem.** Beyond about 3,000 changes/s at 1,000 hosts, calls timed out. Tenants were refused only with 1,024 waiting changes and many hosts 300 ms behind.

A fixed limit on waiting changes would also refuse everybody while changes wait for one failed host. So the limit falls only while most *completed* changes
took over 50 ms, and a tenant's first 10 writes per second are exempt. A write whose predecessor was refused gets 429 at once, instead of 424 after 250 ms.
These two changes were not measured apart, nor against their parent commit on this machine.

`rates --rates 6000 12000 --seconds 6` at d971e0c. No call failed and nothing was dropped.

| Offered per second | Variant | Accepted per second | Their p99 | Refusals' median | Their p99 |
|---|---|---|---|---|---|
| 6,000 | **The limit** | 3,676, 4,121, 4,072 | 354, 314, 326 | 17, 9, 12 | 544, 358, 544 |
| | With the two rejected changes | 4,077, 4,233, 4,338 | 352, 355, 318 | 10, 8, 10 | 484, 593, 553 |
| 12,000 | **The limit** | 3,872, 3,931, 3,990 | 354, 393, 387 | 14, 32, 17 | 268, 315, 258 |
| | With the two rejected changes | 3,723, 4,028, 4,455 | 290, 307, 402 | 18, 13, 25 | 257, 276, 304 |

The goal of 10,000 changes/s is missed. At 4,000 the agents use 15 cores, the relays 3.5 and the store nodes 4, so in proportion the goal needs over 50 cores.
The store's one lock was not split, and its share of the wait was not measured.

On a machine with a load average of up to 117, two runs at 10,000/s still failed 2% and, under `perf`, 83% of their calls. The profile included TLS handshakes:
a client opens a connection for each outstanding call. The first rejected change moved the API's handshakes to threads of their own. The ranges overlap on the idle machine,
and it was not tried on a starved one.

## Six heavy tenants

`neighbors --cases six-writers six-mixed --families ipv6 --restart no --seconds 5` at d971e0c. The p99 of a one-rule change, whose goal is 15 ms:

| Case | Uncommitted upload chunks | On the heavy tenants' host | On another host |
|---|---|---|---|
| Control | | 3.8, 3.8, 3.3 | 3.8, 4.0, 3.4 |
| `six-writers` | **6** | 17.1, 19.0, 17.6 | 18.7, 21.3, 20.1 |
| | 3 | 17.8, 15.1, 18.1 | 18.2, 17.1, 17.8 |
| `six-mixed` | **6** | 14.4, 17.2, 17.4 | 16.6, 16.0, 15.3 |
| | 3 | 14.6, 14.4, 17.6 | 16.0, 13.6, 15.9 |

Another host is delayed as much, so the cause is not the agent. The guess was the chunks ahead of a small entry. The second rejected change halved their window,
in the same build as the first. It gains at most about 2 ms, misses the goal too, and doubles the chunks' round trips.

## A replacement of 20,000 rules

`author` and `fleet --seconds 30` at 2e3873f.

| Figure | Measured | Control |
|---|---|---|
| Its median on one host, against 6bbaf7d | 45, 49, 54 | 40, 40, 42 |
| Its median on 1,000 hosts, against 6bbaf7d | 755, 699, 678 | 284, 258, 274 |
| On 1,000 of 3,000 hosts: the narrow p99 in the second after its request, against the usual p99 | 19.1, 14.6, 15.7 | 12.0, 10.9, 11.6 |
| The same in the second after its answer | 11.4, 12.2, 11.2 | 12.0, 10.9, 11.6 |

Other tenants are protected, but on 1,000 hosts the author misses the goal of 1.25 times the release. The cause was not traced; the relays' pacing of bodies is a guess.

## Takeovers

The predecessor blocked its event loop while its successor indexed every policy. It now sends the rules first, and then their deltas in rounds, while it still applies changes.
It blocks once a round has at most 2,048 rules, or after 3 s. The successor continues unfinished preparations.
In the same commit, later messages overtake a large one that is being decoded, and a prepared body is fetched on the link that carries no updates. None of these was measured by itself.
