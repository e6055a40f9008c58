# 30,000 hosts on 40 machines

## The test network sets the floor

Three store machines, one driver and 36 machines with 833 agents and one relay each: 320 cores. Traffic between machines passes through
a user-space tunnel. `benchmarks/network_floor.py` measured, p50 / p99 in ms, on two such clusters:

| | First | Second |
|---|---|---|
| Round trip | 3.1 / 6.4 | 2.6 / 5.7 |
| Round with 20 peers, as in a narrow change | 4.9 / 14.2 | 4.4 / 9.0 |
| Round with 36 peers, as in a wide one | 5.5 / 12.0 | 4.8 / 14.2 |
| `fdatasync` | 0.74 / 1.2 | 0.58 / 1.1 |

A change needs a round trip from the client, one to a follower, a sync and a round with the relays: 10.2 ms at the median on the second
cluster. With the last leg at its p99 and the others at their medians, the p99 floor is 15 ms for a narrow change and 20 ms for a wide one.

## What was tried

| Step | Result |
|---|---|
| 3,000 hosts on 4 agent machines, each agent on a relay chosen by hash | Narrow 21 / 67 ms. The tunnel took a core per machine, because three of four updates crossed it |
| Zones: agents prefer the relay on their own machine. 30,000 hosts | Narrow 13.6 / 46, wide 73 / 110, at ten times the size. This takes the relay-to-agent hop off the network, which a real fleet would still pay once |
| Pace wide changes; store the leader's per-host queue inline; scan for silent hosts four times per lease instead of every tick (0.5 ms under the lock) | Two runs: narrow 12.8 / 51 and 12.4 / 35; wide 82 / 185 and 68 / 104. **No gain that stands out from this network's noise** |
| Relays at `nice -10`, switched on halfway through the second of those runs | Narrow p99 per 10 s fell from 29–48 to 23–33. Not used in the figures |
| A policy's hosts in a sorted array instead of a B-tree; thin LTO | Wide p50 from 68–82 to 50–59. The two were not measured apart. A trace had shown the leader walking the cold tree for several ms before it sent anything, and each relay does the same walk |
| Budgets of 12,500 urgent entry messages and 20,000 report messages per second, beyond which they are batched | At 3,000 changes/s, narrow from 99 / 8,521 to 34 / 4,177. The p99 is probably the driver, which commits one policy's changes in order: its hottest policy changes about every 11 ms, and a commit takes longer than that here |
| Size the pacing window from a low quantile of the round trip instead of its mean, on the guess that the mean follows the queues | Narrow p99 from 34, 38, 40 to 27, 27, 32; wide p50 unchanged. Measured together with the budgets |

Wrong guess: that a narrow change issued during a wide one waits in the agents' run queue, and that pacing would remove that wait. Its
median in the first 20 ms of a wide change was 50 ms before pacing, 38 ms with it, and 29 ms after the array, against 13 to 17 ms otherwise.
The network was slower in the first of those runs, so pacing may deserve none of it. A fixed window of 24 did halve the
narrow p99 at 10,000 hosts on one machine, in one run, but the low-quantile window showed no clear gain there.

Where a wide change's 57 ms go: 11 ms are the floor. A trace of one agent machine shows all eight cores busy for 30 ms, with 155 ms
of agent CPU and 55 ms of relay CPU. The rest is the slowest of 36 unequal machines. The leader handles the 24,000 reports in about
25 ms, overlapped with that. So this figure measures 104 agents per core, and the leader's report handling is the next limit.

One leader machine lost up to 48% of its CPU to its host's other tenants while a fault test ran on neighbouring machines. The same
binary then gave narrow 44 / 116 and 36 / 85, and a cold start of 187 s.

## Restarting every relay took the fleet down

The first fault run passed a leader kill, a killed and a paused relay, a silent machine and a slow disk. Then all 36 relays were
killed and restarted half a second later, and the fleet had not recovered three minutes afterwards:

1. A relay refused agents until it had its replica, and 36 replicas of 1 GB take a minute.
2. So 30,000 agents opened two links each to three store nodes, which finished few handshakes before their 5 s timeout.
3. Changes waited on those hosts, so the leader expired them, and they needed new sessions too.
4. The first relay to finish loading was the only preferred one, and the whole fleet moved onto it.
5. The leader spent a core on fences for 30,000 sessions at every tick.

The simulation, with three hosts, could not show any of it. Options:

| Option | Verdict |
|---|---|
| Let store nodes refuse surplus agents | A refusal after the handshake costs as much as accepting |
| A loading relay multiplexes its agents onto a store node's relay | Changes would continue, but it puts the fleet's load on three links that are busy with snapshots. Not built |
| Keep a replica on the relay's disk | Relays would no longer be stateless, and it does nothing for a new machine. Not built |
| **Load the 3 MB host table first and renew from it** | Chosen |

With it came four rules. Store nodes are no fallback above 3,000 hosts. When more than half of the relays fail, the directory keeps them all
until three quarters are back, so nobody moves. Expiry pauses while they load. Agents spread their attempts to connect.

The same test then had host tables loaded within 0.3 s, no dropped VM-second and no failed operation, although six relays never came back (the
test restarted them before their predecessors had released the port). Replicas took 10 to 58 s, and the slowest change 91 s.

## A cold start dropped traffic

Gates that were already open lost their lease on about 1,000 hosts. The benchmark counted drops only after loading, which hid this at
first. [overload.md](overload.md) has the cause and the fix, and [wide-changes.md](wide-changes.md) the later work on latency.

## Losing the store for 11 minutes

All three store machines lost power for 11 min 40 s, and one relay was killed meanwhile. Every host kept its session on witness leases, and a leader was
elected and current 1.5 s after the last voter had reported. The hosts' drop counters had not been read before the outage, and include the cold start
(6,998 VM-seconds on 959 hosts in all), so this run does not show that nothing was dropped; the one-machine run does. The outage was meant
to last 40 s: `dev start` had not synced its own manifest, and could not restart the nodes.
