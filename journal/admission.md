# Admitting writes

## Problem

Offered 10,000 changes/s, 100,000 hosts accepted 1,500 to 3,400/s. Three limits refused writes: 4,096 uncommitted ones, a backlog, and the hosts' lag.

- Each refused a write after it was parsed and hashed, and had taken the store's lock several times.
- They refused at once, so two slow windows of 100 ms cost refusals far below the capacity.
- Two of them spared operators and orchestrators, so VM writes could starve every tenant.
- A tenant could have 2,048 requests outstanding. At 5,000/s, a dead host fills that in 0.4 s.

## Design

A write waits in a [fair queue](../docs/api.md#overload) before its handler runs, and only its age there refuses it. Two signals close the queue's exit: 512 writes that are not yet applied, and the
leader's limit on changes that wait for hosts. That limit now only delays, so a false alarm refuses nothing.

| Question | Options | Choice |
|---|---|---|
| What to control | A rate; a window | A window. It needs no estimate of a capacity that depends on the mix |
| How long a write occupies the window | Until its answer; until its commit; for its handler's first poll, and then while it is uncommitted | The last. Staging, a cutover or a deleted VM can hold a write for a lease before its commit |
| Which write to refuse | The oldest; the newest | The newest at 1 s, and the oldest at 1.4 s. The first tells a pipelining caller at once. Alone, it would let the wait grow with the overload's factor |
| Fairness | Flows; classes of flows | Classes. As one flow among 100 busy tenants, an orchestrator would get 1% |

## What went wrong

All runs are single, on a busy shared machine. "Pinned" is `bench fleet --swarm --hosts 1000 --phase narrow,changes=N` with the swarm confined to one core, so that delivery is the bottleneck.
Its capacity varied between 2,300 and 3,800/s with the machine's other load, so the swarm's share of its core says more than the rate.

1. **The client caused its own overload.** Every waiting call woke each 100 ms and queued for one lock to check the node. Timers led its profile. On ten hosts at 20,000/s offered,
   the store accepted 5,015 and 6,222/s, and in the first run 62,000 calls timed out. Now the oldest call probes for all: 9,185/s, and no timeout. That build also had smaller futures and the apply thread.
2. **One refusal kept a chain failing.** A write that named a refused predecessor stayed queued for a second, and the next writes named it. Also, the check for cycles walked the whole chain for each new write. With both fixed, the pinned swarm
   at 5,000/s went from 62% busy and 1,655/s to 86% and 2,397/s, on fewer cores, and to 100% and 3,287 and 3,496/s in a quieter minute.
3. **The backlog's threshold of 50 ms was too low.** On 3,000 real agents at 3,000/s, a change takes 60 to 90 ms after its commit while the fleet keeps up. It is 100 ms now. The pinned runs could not tell 50, 100 and 150 ms apart.
4. **A floor for the limit,** of the last window's completions times one or two thresholds, showed no gain (3,840 and 3,040/s; 3,504 and 3,020/s), and was dropped. Completions come in bursts, so it made the limit swing.
5. **A limit that was set just before a host died grew too slowly.** The changes that wait for that host fill it, and at an eighth per window it needs 1.7 s to outgrow 4,000 of them a second. It now doubles while most changes take under 25 ms, or none
   has completed for 300 ms. This was found by arithmetic, after a run with a paused host refused 17,000 writes. That run was also short of CPU time, so it proves nothing by itself.

## Results

Pinned, one after the other on four cores, with 8 s for each rate, before fix 5. The old build is the start of this work, so it lacks the leader's other changes too. Its swarm was the bottleneck all the same.

| Offered/s | Old: accepted/s; swarm busy | Narrow p99, ms | Idle after, s | New: accepted/s; swarm busy | Narrow p99, ms | Idle after, s |
|---|---|---|---|---|---|---|
| 2,000 | 1,985; 92% | 123 | 0 | 1,985; 97% | 71 | 0 |
| 3,000 | 1,958; 89% | 510 | 0.1 | 2,583; 100% | 1,401 | 0.2 |
| 4,000 | 1,600; 79% | 514 | 0.2 | 2,472; 100% | 1,512 | 1.0 |
| 8,000 | 1,544; 78%, with 28,000 timeouts | 5,338 | 4.9 | 2,713; 99%, with none | 1,584 | 1.3 |

The cost is in the p99: a busy tenant's write now waits for up to 1.4 s where it was refused at once. Earlier pinned runs twice took over 4 s to become idle; the cause was not traced.

With one of ten hosts paused for 8 s at 5,000 changes/s, changes waited up to 4.6 s for its lease, and none of 50,175 was refused.

## The API's reads of the state

On 100,000 hosts with 500,000 VMs and a quiet machine, the store accepted only 3,300 to 5,500/s of 10,000, and 1,800 to 2,500/s of 30,000. The wait was all in `commit` and `client`, and `leader-relay` was 0: a write's task resumed only after
its acknowledgement. An API thread blocks while entries are applied, and a write read the state six times, a refusal twice.

| Read | Now |
|---|---|
| The token and its quota | From a published copy of those two tables |
| Whether the keys are exhausted; the history's first revision | From published fields |
| Whether it is a repeat; the policy | One read |
| Whether the predecessor is applied | Skipped while that is queued for the log |
| Whether a write that must wait is a repeat | Removed. A repeat waits like any write |

10,000 simulated hosts on 16 cores of the shared machine, 4 s for each rate, one run each. The first build already had the second row.

| Offered/s | Four reads: accepted/s | Narrow p50 / p99, ms | One read: accepted/s | Narrow p50 / p99, ms |
|---|---|---|---|---|
| 5,000 | 4,931 | 18 / 149 | 4,944 | 12 / 52 |
| 10,000 | 6,629 | 430 / 1,654 | 8,216 | 165 / 1,308 |
| 20,000 | 4,240 | 1,033 / 2,174 | 6,542 | 646 / 1,706 |

16 API threads instead of 8 could not be told from the noise: of 10,000/s, three runs each accepted 9,984, 9,781 and 9,140 against 8,585, 9,994 and 9,012. The default stays.

**The goal of 0.9 times the capacity is met where delivery is the bottleneck, and missed here, at 0.8.** The last read could go too, if the log decided repeats of retained keys and the size of a patch by itself.

## The limit on the backlog

Raising the threshold from 50 to 100 ms doubled the wait under overload, because the limit oscillated around it: a quarter down, an eighth up. It is now multiplied by the square root of
95 ms over the window's median, between 3/4 and 2. In a queue at twice its capacity, the longest wait is then under 100 ms again, and a fleet that needs up to 95 ms without a queue still gets a growing limit.

The limit is set only after 300 to 400 ms. Where the log is ten times faster than the fleet, the backlog by then takes seconds to drain, and no write started meanwhile: the overload simulation refused
flows far below their share. That probably explains the two slow recoveries above. A quarter of the completions now goes to new writes while a backlog drains.

## A stall is not overload

[A refresh of the block list](region-bursts.md) slows every host for about a second. The limit then fell to 256, and all tenants got 429, at a rate that the fleet had carried just before.
Waiting 1.5 s before any limit would hide that, but lets a real overload build seconds of backlog; this was not built. Instead no limit is set, for up to 3 s, while the arrivals and the backlog are at most
1.25 times what the rate of the last quick windows explains. In a queue with a fifth of its capacity for 1.2 s, that gives no refusal, and a lasting loss is limited after 3 s. Twice the capacity is limited as early as before.

## A slow network is not overload

On [separate machines](region-on-many-machines.md), a change took about 100 ms after its commit without any queue. The fixed threshold then held the limit near 256, which by Little's law is under 3,000 changes/s.
`rule-burst` had 20,949 refusals at 2,984 accepted a second, a minute before the same fleet accepted 9,200.

The threshold is now twice the average duration without a queue, between 95 and 500 ms. The overload simulation gained fleets that need 100 to 250 ms, and its other checks stayed as they were. It judged each option:

| Option | Result |
|---|---|
| A fixed threshold of 400 ms | Not built. In a real overload on a quick network, every tenant's change would take that long |
| Learn from every quick window below the limit | An overload of 6% raised its own threshold, and a quiet tenant's change took 529 ms instead of at most 330. Windows whose backlog is above its average no longer count |
| Also learn whenever at most 256 changes wait | A fleet that carries 2,000/s has a queue at that backlog: 451 ms |
| Start from the first window's duration | A leader that starts in an overload sets no limit |
| A factor of 2.5 | 331 ms |
| **Learn below the limit; after two windows at the smallest limit, allow 1.5 times their duration** | Passes. If the duration does not follow the limit, the limit keeps growing |

## Limits

- **A refusal still costs its HTTP request,** about 80 µs of the leader's CPU time without link-time optimization, against about 230 µs for an accepted write. If the leader's cores are the bottleneck, the accepted rate falls with the offered one. With the driver and
  all nodes on eight cores, where about 10,000/s is the capacity, it was 7,148/s at 15,000 and 5,648/s at 20,000, before fix 2. Requests that wait in a socket have no age that the queue could see.
- One pinned run accepted only 400 to 600/s, with timeouts, while the swarm got a third of its core. The next run's load took 37 s instead of 4, so the machine was probably taken by other work. A repeat did not reproduce it.
- Each write of a chain wakes the next. Tokio runs three such wake-ups in a row before it turns to its queue, so on saturated workers one policy's chain can fall behind without any refusal. That is from reading, and fits a run with a p99 of 2.7 s and no refusal.
