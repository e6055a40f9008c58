# A relay paces itself by its hosts' answers

## Problem

Three fixed rates set a relay's latency, whatever its hosts and its leader could take:

| Limit | Effect |
|---|---|
| 60 µs for each update of a narrow change | At 3,000 changes/s on 1,000 hosts, a round over a relay's hosts took 30 ms. With hosts in memory, the median was 38 ms with the limit and 2.2 without |
| A window for wide changes that shrank to 6 once answers took twice the idle round trip | On loopback that is 0.3 ms, so the window was always near its minimum |
| 20,000 messages per second to the leader, shared by all relays | With 100 relays each may send every 5 ms. The hop `relay-batch` was 3.6 ms at 1,000 changes/s |

A relay also spent 47 µs on an update, against 21 to 25 for plain TCP on the same cores.

## Windows

Narrow and wide changes each have a window of unanswered updates, and one controller sizes both. It aims at 1 ms of queueing, an absolute time, because that is
what another change loses. A shared window was rejected on paper: a narrow change would wait for a wide one's answers. Paced changes were first in, first out, so one on 100 of a
relay's hosts waited for one on 1,000. They are now ordered by their arrival plus 50 µs for each host, which also bounds the wide one's wait. That was not measured by itself.

`production --edits-only` on 3,000 real agents and an otherwise idle 32-core machine, three alternating runs. The relays changed variant every 2 s within a run. The first run of the
old code was disturbed by the machine's host and is omitted; the new code's runs had more of that noise than the other two. Narrow p50 in ms:

| Variant: queueing target, smallest window | 3,000 changes/s | 300 changes/s | Its wide p50 |
|---|---|---|---|
| The fixed rate | 84 to 124 | 3.7 to 4.1 | 24 to 31 |
| **1 ms, 16** | 68, 54, 70 | 5.4, 4.5, 4.8 | 28, 33, 33 |
| 0.3 ms; 6 at the high rate | 85, 68, 75 | 5.2, 4.8, 4.5 | 37, 31, 30 |
| 3 ms, 16 | 132, 94, 118 | 5.0, 4.9, 4.6 | 36, 30, 32 |
| No window for narrow changes | 103, 104, 118 | | |
| **1 ms, and half of the workers read instead of a quarter** | | 4.8, 4.0, 4.2 | 27, 26, 22 |

- Under overload the window gains a third against both the fixed rate and no limit. **It does not meet the goal of no failure:** both versions refused or lost 3,600 to 9,000 of 48,000 operations,
  while the agents took 16 cores and the relays 3.5. Those agents still visited each VM for an edit.
- At 300 changes/s it gains nothing. The `commit` hop, which no relay touches, was 18% slower in the same runs, so the loss is probably the machine's.
- The guess that the small window made wide changes slow was wrong: a target ten times larger changed nothing. 2,400 hosts at about 260 µs of agent and relay are 20 ms of 32 cores.
  On one machine a wide change is bound by the agents' CPU time.

Two ways to estimate the idle round trip failed. Raising it every 10 ms under load made it follow the queue, and the window with it; a unit test showed that. Starting from the first answer gave a secondary
relay, which sees few answers and those from starting hosts, a large estimate and so a large allowance of bodies. It starts at zero, and rises only with fewer than eight updates in flight.

## Reports

The leader already merges its messages to a relay when it is busy. So each of them now lets the relay answer once, and the leader sets the rate in both directions without a new message.
The fixed budget remains, halved, for sessions and for changes that finish apart. An acknowledgement from the leader for each batch would have added the messages that the budget was meant to save.
A unit test covers the rule. Its gain at 100,000 hosts was not measured by itself.

## The cost of an update

A profile of two relays at 16,000 updates/s, on a busy shared machine and without inlining between codegen units, which inflates the rows after the first:

| Part | Share | µs of 46 |
|---|---|---|
| Kernel and system calls: one send, one receive, half an `epoll_wait` | 47% | 22 |
| TLS | 11% | 5 |
| Tokio's tasks and readiness | 8% | 4 |
| Encoding and decoding | 7% | 3 |
| Allocation | 7% | 3 |
| Framing, the state machine and its runtime | 20% | 9 |

The first row is the floor. No function of ours exceeds 1.1%. Four relays of one cluster tried two changes, in µs for each message sent:

| | glibc | mimalloc |
|---|---|---|
| Each update is encoded | 41.9 | 45.2 |
| **Each effect is encoded once** | **41.4** | 44.5 |

The mimalloc relays had a fifth fewer hosts, which makes an update dearer, and 116 MB instead of 40. They showed no gain, so relays keep glibc. Encoding once gains 1.5% for a one-rule edit, and is kept for
edits of thousands of prefixes. **The relay stays at about twice its floor.** An event loop without Tokio and a report of two integers could save perhaps 7 µs, and were not built: an agent spent five times as much on the same update.
