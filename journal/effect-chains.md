# Stateless relays, and delivery that is reliable end to end

## Problem

At 6bbaf7d every relay applied the whole log, under the lock that renewed leases. That one decision explained most of the protocol's
special cases: bulk admission, a degraded directory, a 3,000-host switch, host-table-first loading, urgent and deferred feeds. A relay
needed 1.2 GiB and 28 s to start. A host had one path, so a relay's hiccup of 250 ms was every change's hiccup.

## Options

Only the last was built. The others were compared with it on paper, so this table has no measurements.

| Option | What a relay holds | What it needs besides | Why not |
|---|---|---|---|
| Shards in the replicated state, two relays each, feeds of effects | Its shards' VM views, and an index from policy to host | Assignment, shard moves, feed cursors, a resynchronisation per shard and another per host | A narrow change has 45 VMs and touches nearly every relay anyway, so shards save the leader no message. Holders would be derived twice, in the store and in the relay |
| The same stream of effects to every relay, filtered there | The same | A snapshot per relay | A cold start sends 120 MB of views to each of 30 relays from one machine |
| Both relays always deliver | A queue per host | Nothing | It doubles the wake-ups of every agent, and a wide change is bound by those |
| The secondary gets a lazy feed, and delivers when told | A queue per host, on both | Trimming rules for a queue that nobody acknowledges | The leader has the effects already, and can send them when it hedges |
| **The leader names the hosts of each effect, and retransmits** | A short queue per link, and a cache of bodies | One revision per host at the leader | Chosen |

## The design

- Every voter derives each entry's effects, and links each to the host's previous one. A host applies an effect only if
  `previous <= received < revision`. So any relay may deliver anything, late or twice, and a gap is harmless.
- A lost link, a paused relay, a dropped queue and an election are the same event: the host has not confirmed, so the leader sends
  again, through the other relay. If the chain has left the 64 MiB effect log, it sends the host's whole state, which is the effect without a predecessor.
- A session's start or end breaks the chain on purpose. An old session can therefore never reach a revision after its own end, which is why
  a routine confirmation needs no session: it is a revision and a list of slots, about two bytes per host.
- A "shard" is thus one host. It moves when its agent picks other relays by rendezvous hashing, and nothing is logged.
- Relays do not know who may read a body. The key that an effect announces carries a keyed digest, and the key is the cache's index.
- The hedge delay follows the 95th percentile of each width class, between 4 and 40 ms for narrow changes.

Apply and reports still share the store's lock. Renewals left it. Separating reports would need a copy of the sessions, grants and host ids
in the leader, and was not built. The wait for that lock is part of the trace's `leader-relay` hop, and has not been measured by itself.

## What went wrong first

**Bodies drowned the effects.** The first run on real machines (600 hosts, one relay, one agent machine) lost 2.1 VM-seconds in its cold start.
The relay started a body on 600 connections at once, the network dropped packets, and effects on those connections waited for TCP's timer until
floors stopped the leases. A window of 512 KiB of unconfirmed bodies per size class, with bodies taking turns, fixed it. One run each:

| | TCP timeouts on the relay | Retransmitted segments | Cold start | Dropped |
|---|---|---|---|---|
| No window | 3,588 | 13,755 | 9 s | 2.1 VM-seconds |
| Window | 49 | 1,608 | 14 s | 0 |

The price is a slower bulk transfer wherever agents answer slowly: at 30,000 hosts, replacing a 20,000-rule policy on over 10,000 VMs took its author 4.9 to 6.6 s.
The cold start of 10,000 hosts on one machine went from 24–37 s in 0.1 to 70–80 s; this window was the suspect, wrongly ([body-fetches.md](body-fetches.md)).

**Overload fed itself.** At 3,000 changes/s on a starved machine the leader reached 4 GiB and changes timed out. By reading: a retransmitted
chain encoded each effect once per host, every late host was retried, and hedged hosts arrived at their other relay in small groups, which
are not paced. Three changes went in together, and were not measured apart: a batch holds an effect once, retransmissions have a budget of
10,000 effects per second, and an entry that more than a sixteenth of its hosts lack is not hedged yet. Tenants also get 429 while 1,024 changes wait and a tenth of the hosts are 300 ms late.

**A cold start starved itself.** One start in five at 30,000 hosts never finished: after four minutes, 30% of the sampled agents had a session. Only the leader's timer
built whole states, eight per turn, and it took turns at the lock with 33 links full of session requests, which agents repeat every 200 ms until their state
arrives. Starting the stores 12 s after the agents reproduced it: 975 hosts were live after 30 s. Each batch of host events now builds as many states as it has
events, up to 256. In the same test, one run, 29,968 hosts were live at the first
sample, about 3 s after the stores had started. The simulation cannot see this, because its events cost no time.

**The first trace lied.** A batch carried the timing of whichever host had answered last, so a narrow change was charged a wide one's 116 ms in
the relay's queue. Timings are now per effect, and that hop's p99 for narrow changes is 3 ms.

## Pacing

The relays switched variant every 3 s within one run of the production scenario, at 30,000 hosts on 79 machines. Each row has about 9,000 narrow
and 19 wide changes. Bursts fall unevenly among the rows, which shows in the second one's p99.

| Window per relay | Narrow p50 / p90 / p99 | Wide p50 / maximum |
|---|---|---|
| Adaptive, down to 24 | 20 / 34 / 56 | 149 / 182 |
| 64 | 18 / 33 / 88 | 156 / 175 |
| 160 | 17 / 33 / 55 | 112 / 151 |
| Unlimited | 18 / 35 / 93 | 92 / 255 |

The adaptive window took this network's jitter for a queue, and sat near its minimum. The minimum is now half of the largest window, which is
about 125 there and still 24 on loopback. No pacing at all is fastest at the median, and worst in both tails.

A later run, at e4a011a, multiplied that window in rotation every 2 s. Each row has over 15,000 other operations and 33 or 34 wide changes.

| Window | Narrow p50 / p90 / p99 | Wide p50 / p90 |
|---|---|---|
| Adaptive | 20 / 46 / 90 | 124 / 146 |
| **Twice that** | 19 / 40 / 79 | 102 / 142 |
| Four times | 21 / 49 / 89 | 119 / 156 |

Twice the minimum is the largest window, so de687aa deleted the adaptation: the window is the idle round trip divided by 10 µs. Its parent has the adaptive one.
The price may be the case that it was built for, where relays and 2,500 agents share 8 cores (narrow p99 51 against 35, [wide-changes.md](wide-changes.md)); that was not measured again.

Opening the window while no narrow change is in flight was rejected on paper. A relay sends about 600 narrow updates per second, each 6 ms in flight, so it is almost never without one.

## A stall that was not ours

In the first large run, most of the slowest 2% of narrow changes had waited outside the server, in bursts of 70 ms every 5.17 s. No code has that
period. The bursts were absent in the next run, whose driver generated its workload in memory, with no 5 GB file in its page cache. The machines' memory
monitor is the suspect; that was not proven.

## Result, and what to try next

On the same machines, the narrow p99 was 59 and 75 ms against 148–179 for 0.1 and 47–57 for the floor; the wide p99 was 189 and 315 against 694–996 and 89–104. The medians
hardly moved. Reports per VM, staging, fair builds, cheaper patches and hedging all arrived together, so only the pacing and the body window have figures of their own.

- A wide change spends 70 ms in the relay's queue here, and 54 of 58 ms on one machine.
- The floor's wide change is twice as fast because its hosts do no work. An agent's cost per update has not been profiled on this protocol.
- Staging a VM fetches its bodies after the effect arrives. The leader knows which are new to the host, and could send them with it.
