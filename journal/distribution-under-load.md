# Distribution under load: what collapsed, and what each fix gained

## Problem

3,000 changes/s collapsed at 30,000 hosts, with most of the latency in front of the store, and 1,000 hosts on one machine saturated near 4,000 changes/s.
Times are p50 / p99 in ms. One-machine figures are single runs of 8 to 12 s on an idle 32-core machine, without LTO, unless several are listed.

## Every effect woke an agent

At 6,000 changes/s the agents used 15 cores and the relays 3.3, a third of the latter in wake-ups. A link merged effects only while two updates were unanswered, so only after the
machine was saturated and the store and the client were starved too. A relay now has a budget of updates.

| Cost of an update | 3,000/s | Agents' cores | 6,000/s | Failed at 6,000/s |
|---|---|---|---|---|
| None | 31 / 81 | 15.8 | 187 / 10,003 | 6,565 |
| None, one unanswered update per link | 18 / 47 | 15.3 | 73 / 455 | 6,854 |
| 40 µs | 21 / 55 | 13.2 | 107 / 1,303 | 7,586 |
| 80 µs | 38 / 51 | 9.2 | 45 / 59 | 0 |
| 160 µs, no pacing | | | 85 / 232 | 22,994 |

The wait is one round over the relay's hosts, so the cost is 60 µs, or less where a round would exceed 30 ms. The price is the median at 3,000/s, which was 8 to 31 ms in earlier runs and is now 25.
Two things then defeated the budget:

| At 6,000/s with 60 µs | Narrow | Failed |
|---|---|---|
| Hedges after at most 40 ms, which most changes reached | 96 / 909 | 14,558 |
| Hedge delays tripled | 43 / 103 | 0 |
| Also no pacing, because paced updates bypassed the budget | 38 / 57 | 0 |

The hedge delay may now reach 80 ms, and an exhausted budget holds paced updates too. The first runs of that build still collapsed once at 5,000/s and failed 3,169 calls at 6,000/s.
After the client's fix (2dee645, [history-check.md](history-check.md)) and 5c65187, nine runs with LTO up to 6,000/s had no failure.

## Pipelined writes refused each other

By reading: a write waited 250 ms for its predecessor to be *queued*, even while that was on the leader and waiting for its own. In a long chain the timers fired in the middle, and every
successor was refused and repeated. The timeout now applies only to an absent predecessor, which also removed the special case for uploads. A cycle is refused at once.
The first run at 3,000/s went from 80 / 7,210 with 2,026 failures to 31 / 81 with none. That is one run each, and later runs showed that the collapse is intermittent.

A starved client still collapses: at a load average of 150, 9,000/s gave 30,000 answers of 424 and 4,400 of 200. The guess was that a repeat queues behind its own successors in the client.
A separate queue for repeats gave 70,000 and 9,000 at a load average of 290, which shows no gain, and it was not kept.

## The leader

A temporary build timed the store's lock at 3,000 changes/s, with 30 relays and 6,000 hosts on 53 machines:

| Holder | Share of the time |
|---|---|
| Applying entries | 22% to 27% |
| Reports | 14% |
| The API's reads | 10% to 14% |
| Timers | 8% |
| Socket writes, outside the lock, on one thread at a time | 55% to 90% |

So splitting the lock would not help first: the writer and the machine's tunnel, at over a core, saturate sooner. Halving or quartering the leader's 20,000 messages per second gained nothing there
(p99 373, 384, 465), and at 1,500/s made it worse (204, 563, 417); those agents' machines were overloaded too. Parallel writers were not built.

The same trace showed bulk loads holding the lock for up to 540 ms. The lock is now released after each millisecond of entries; one entry of 5,000 VMs still takes about 125 ms. This was not measured by itself.

A wide change cost the leader 10.9 ms of CPU time for 8,000 hosts, mostly in wake-ups for the relays' batches every 3 ms. While a relay is still sending the change, no report can complete it,
so it now holds them for 25 ms: 6.0 ms, with the same latency (58 and 59 ms). On 79 machines, 24,000 hosts cost 35 ms. The goal of 1 ms needs one report per relay and no work per host;
updating `received` alone costs about 140 ns per host.

## What did not help a wide change on one machine

10,000 hosts, variants in rotation every 2 s. All 32 cores are busy for its duration, at about 140 µs per agent and 50 µs in the relay, and no function exceeds 6%.

| Variant | Narrow p99 | Wide p50 |
|---|---|---|
| **Pacing window 24, from 64 hosts** | 50 | 79 |
| Window 64; 12 | 67; 41 | 65; 74 |
| Paced from 16; 200 hosts | 80; 46 | 69; 79 |

## All runs at 30,000 hosts, in order, on one set of 79 machines

| Build | Narrow | Wide | Cold start, s |
|---|---|---|---|
| 7c86a68 | 27 / 105 | 130 / 960 | 81 |
| 0.1 | 24 / 248 | 222 / 877 | 83 |
| The [larger body window](body-window.md#a-distant-network), no LTO | 31 / 116 | 127 / 437 | 83 |
| Floor | 22 / 81 | 85 / 158 | |
| 0.1 | 26 / 168 | 248 / 538 | 96 |
| That window with LTO (the code of 617a752, less 6ce10ce) | 21 / 78 | 112 / 176 | 78 |
| Floor | 19 / 119 | 83 / 160 | |
| 0.1 | 25 / 139 | 223 / 541 | 89 |
| The same build | 20 / 77 | 108 / 197 | 83 |
| It at 3,000/s; 25,690 of 194,169 operations failed | 130 / 525 | 262 / 548 | |
| It with sets, on the schedule that [once dropped traffic](fleet-faults-and-overload.md); no drop or probation | 20 / 103 | 115 / 375 | 97 |
| Floor | 15 / 92 | 69 / 155 | |

A third of 0.1's narrow p99 is below the floor's on these machines. On earlier ones the floor had 47 to 57 and 89 to 104 ms, 0.1 had 148 to 179 and 694 to 996, and two earlier builds 75 and 59, 315 and 189.
One more run there lost a machine with 750 hosts, and its changes waited for the lease: 2,469 and 4,328.

Twice the threads for the operator's parsing and twice the concurrent large writes loaded 6.4M rules in 5.0 s, against about 6.4 s pro rata, and were not kept: even that would leave
the cold start above 70 s. Compressed uploads were not tried.

## 100,000 hosts

4b06c9e without LTO, on 109 machines, with a 15 s lease so that the witnesses' tunnels carried the same rate. Nothing was dropped, and relays peaked at 225 MiB. For a minute the narrow p99 was 260 to 570 ms,
with 19 ms in the client, 23 in the commit and 24 between leader and relay at the overall median. The likely cause is the leader's tunnel with 50 relays. Then a replacement of 20,000 rules on 62,500 VMs outlasted
the 10 s of staging, its hosts built after the commit, and that tenant's wide edits waited up to 17 s. In the cold start, agents with overdue fetches filled the store nodes' handshake queues.
There was one run, so nothing was tuned at this size.

## The pacing window was too large for hosts that share processors

On one machine, the slowest 2% of the narrow changes were mostly ordinary ones that began during a wide change. They did not wait in the relay's queue, but at every hop, for a core.
An earlier test of the minimum window had shown little, probably because the idle round trip, not the minimum, set the window there. 10,000 hosts on an idle 32-core machine, variants in rotation every second for 120 s:

| Window | Narrow p50 / p95 / p99 | Those during a wide change, p50 / p90 | Wide p50 / p90 |
|---|---|---|---|
| The idle round trip / 10 µs, at least 24 | 5 / 74 / 169 | 47 / 135 | 92 / 180 |
| The same plus 8, less up to 96 while updates take twice the idle round trip | 5 / 22 / 53 | 13 / 29 | 75 / 99 |
| The same from 1.5 idle round trips | 5 / 72 / 98 | 27 / 86 | 92 / 169 |
| 12 | 6 / 28 / 40 | 16 / 31 | 99 / 127 |
| 8 | 5 / 21 / 43 | 12 / 23 | 85 / 139 |
| 5 | 5 / 14 / 21 | 10 / 17 | 93 / 139 |

The second row was kept, with 6 in place of 8. The third row should have been as good, and its result is unexplained. A shrinking window had been removed once, because jitter closed it at 30,000 hosts and made wide changes a third
slower. A limit on the reduction serves both: with an idle round trip of 2 to 3 ms, 110 to 210 updates remain, and half of the window had been enough there. That was not run again on those machines.

## One write per link

The store's outbox made one system call per message, and each ping of the leader is followed by its position. It now sorts its backlog by link and writes each once. An idle leader with ten relays made
4,013 writes in 4 s instead of 6,481. It also bounds a backlog at one write per relay. Its effect on the saturation at 3,000 changes/s was not measured.

## A bulk load with groups

Applying 5,000 VMs that have groups takes about 0.45 s of CPU time, and up to 1.5 s beside 4,000 starting agents. A third derives the hosts' effects, and the rest is spread over validation and indexes, mostly in lookups
of ordered maps. No part exceeds a sixth, so it was left.
