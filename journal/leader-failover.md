# Replacing a failed leader

## Problem

The goals are a slowest change of 200 ms when the leader is killed and 500 ms when it is paused or cut off, with no election under overload. The time went to:

| Cause | Cost |
|---|---|
| openraft campaigns only after the leader's lease (300 ms) plus a random timeout (150 to 300 ms), even if the kernel has already closed the leader's sockets | 450 to 600 ms |
| The client probed a quiet node after 250 ms, and gave up on it 750 ms later | 1,000 to 1,250 ms for a paused leader, although its successor was ready after 550 |
| A leader that is cut off from the voters answers the client's probes, steps down after 900 ms, and then holds the request for 500 ms | About 1,800 ms |

Heartbeats already had their own thread and links, and pre-votes were on. The election itself, from a raised term to `leading`, took 10 and 33 ms in two traces.

## Decisions

- **`elections.rs` starts every campaign.** openraft's timer is off. A follower ends its lease with a transfer request to no candidate, which is safe because reads use ReadIndex.
- **An idle link detects an exit.** When it closes and a new connection fails, the follower waits 10 ms for unread messages and campaigns. This alone gives the kill row below.
- **Silence counts only while the follower runs**, in steps of 10 ms. The timeout could then fall from 450-600 ms to 300 ms, and a pause of the whole machine elects nobody.
- **A voter holds a pre-vote until it suspects the leader too**, so the first round succeeds although the voters notice at different times. With equal logs the lower Raft id refuses the higher, so two voters cannot split the vote.
- **The client hedges after 200 ms** without a healthy probe, and keeps the first attempt open. A leader without a majority marks its `/healthz`. The pause and partition rows need both this and the timeout.

Rejected: stepping down sooner, which would depose a leader whenever its followers stall; and hedging on a call's own duration, since a write may rightly wait for a lease.

## Wrong guesses

- The exit detector read the membership once per term. A voter with an empty disk has none yet at that moment, and never watched its first leader.
- Hedging without a limit. On two cores shared with 28 or 40 spinning processes, the client suspected a node 35,000 to 54,000 times in a run. It now hedges early once in 10 s for each node,
  and otherwise waits a second as before.

## Measurements

`epochwall bench fleet --workload`, with the `steady` scenario on 50 hosts and five faults of `store_leader`, 6 s apart. Each figure is the slowest change around one fault, in ms.
The three kinds ran at the same time on a shared 32-core machine, so the figures are rough.

| Build, load average | Without a fault | Killed | Paused | Cut off |
|---|---|---|---|---|
| 6bbaf7d, 29 | 6 to 37 | 478 to 548 | 1,015 to 1,254 | 1,774 to 1,862 |
| Unlimited hedging, 42 | 12 to 70 | 45 to 105 | 336 to 503 | 345 to 517 |
| Unlimited hedging, 137 to 168, two runs | 102 to 4,312 | 135 to 1,045 | 468 to 1,089 | 520 to 4,647 |
| Final, 96 to 107, three runs | 30 to 171 | 70 to 430 | 407 to 957 | 445 to 893 |

Each fault cost exactly one term. The second and later rows also have the new distribution protocol. The goals are not shown on an idle machine.

With the whole cluster and the client on two cores beside 16, 28 or 40 spinning processes, no run had an election, nor did any at 6bbaf7d. From 28 on, both releases are past their capacity, with or
without hedging. At 16, the new protocol fell behind in five of seven runs with unlimited hedging and in one of four without any, and 6bbaf7d in neither of two; the other load on those cores varied.
That comparison was not repeated with the limit.

## Under the production scenario

With 1,000 hosts, a killed leader cost 384 to 506 ms and a paused one 411 to 976, although the election took under 10 ms of that. `Server-Timing` showed 535 ms between the leader and the hosts.

| Cause | Change |
|---|---|
| A secondary relay repeats a report that is as old as the last effect that it carried. If it came first, the new leader sent a long chain or the whole state, which needs fetches | That report starts a timer of 40 ms, which the primary's report cancels |
| Relays fetch from the first follower, which can be the paused leader, and waited 500 ms for it | A store node whose pings lag another's by 100 ms ranks last |
| A restarted follower held fetches while it replayed its log, also for 500 ms | It refuses them after 40 ms |

They were not measured apart. `scripts/benchmark_fleet.py failures` and `link-cuts`, three runs each on an idle 32-core machine, with the 5 s lease. No run had a failed operation,
a violation, a drop on a healthy host, a probation or an extra election. Times are in ms.

| Period | Slowest change | Narrow p99 |
|---|---|---|
| No fault, six runs | 69 to 125 | 9 to 12 |
| Leader killed | 361, 159, 217 | 17 to 19 |
| Leader paused | 379, 369, 375 | 301 to 304 |
| Leader cut off | 353, 362, 364 | 303 to 315 |
| Leader cut off from the relays | 878, 888, 891 | 791 to 801 |
| Relay killed; paused | 81, 69, 62; 68, 83, 72 | 14 to 20 |
| Relay cut off from the stores | 89, 67, 81 | 9 to 12 |
| Relay stopped for 200 of every 400 ms | 348, 202, 190 | 12 to 21 |
| Every relay restarted | 164, 188, 173 | 29 to 39 |
| Host silent; rack silent | 3,789, 5,054, 4,818; 5,091, 5,082, 5,025 | |

The leader avoids a relay for 3 s after 40 ms of silence. That leaves the stuttering period's p99 near the usual one, but its maximum still misses the goal, as does the killed leader's.
Both periods contain a `large_replace_most` event, which was their slowest change in runs on a loaded machine. A control without faults over the same seconds was not run.

## Two tests that failed under load

Neither failure recurred: 800 runs of the second passed on four crowded cores, and 32 runs of the first were starved into timeouts. So both causes are from reading,
and each has a test that sets up its timing.

- **"Store 1 kept its Raft id."** A leader that has not heard a majority within the election timeout reports as none. A returning voter that saw this twice took the
  recovery path. That is safe, since every voter has reported, but it deposes the leader. It now waits 5 s if the intact voters are a majority. Waiting for ever was
  rejected, because they may be unable to reach each other.
- **The exit that was not detected.** A failed connection counted only after a successful one in the same round. A follower that had not yet linked to a new leader, or
  that read a late message of the dead one, waited for the election timeout. A failure now counts for one election timeout after the vote or the last link.

## What the slowest changes were

A control with the same events and no fault showed that the 200 to 400 ms of the rows "leader killed" and "relay stuttering" were mostly one replacement of 20,000 rules, which takes
175 to 280 ms by itself. Printing the slowest changes' hops found three real delays, in one run each at 1,000 hosts:

| Period | Cause | Change | Before, after (ms) |
|---|---|---|---|
| Relay paused | A prepared body is fetched on the link without updates, which is the paused relay's, and was checked every 1.28 s | Ping both links after 40 ms, and move only if the other alone answers | 2,673; 190 |
| Leader killed | An attachment waited just after the killed node restarted. By reading, relays fetched from it while it applied its log | Prefer a follower whose link is 10 s old | 402; did not recur |
| Rack silent | Its changes completed late, which lowered the backlog limit, and other changes got 429 | Do not count a change that ended by a fence or an expiry | 103 and 132 refusals; none in three runs |

## A paused leader in the swarm

At 100,000 hosts a paused leader cost 706 ms and a killed one 425 to 488. The goal is the election, which takes 300 ms after a pause, plus 150.
These runs had 25,000 hosts at 1,000 changes a second, on eight reserved CPUs of a busy machine. Each figure is the slowest change around one fault, in ms.

| Attempt, with those above it | Paused | Killed |
|---|---|---|
| None | 469, 759, 509, 844 | 179 |
| 1. A retransmission that finds the budget spent is tried again after 20, 80 and 320 ms, not 500. And 2. an ordinary report reaches its shard without an allocation | 477, 482, 492, 460 | 165 |
| 3. In place of 1, such retransmissions wait in order | 481, 575, 751, 851 | 155 |
| 4. A call that is sent just after the client has found its node silent is repeated at once | Not run | Not run |

**The goal is still missed,** and no difference in that table exceeds the noise. The ordinary cost is 460 to 570 ms: the election, 30 to 130 for the commits that have gathered, and about 100 for the routes and the effects.

The outliers of 750 to 850 ms first came with a spent budget, so attempts 1 and 3 aimed at that. It was the wrong guess. The outliers whose hops were printed were one or two calls, sent 200 to 300 ms after the pause, that the new leader served in under 5 ms.
By reading, they chose the paused node just before the client notified its waiting calls, and missed the notification. A node that has just been silent gets a probe timeout of 900 ms. A unit test shows that race and its fix.

Attempt 3 stays because the earlier rule was a lottery, in which a lost effect could starve behind needless retransmissions. Attempt 2 removed the allocator from the top of the main thread's profile, where it had been about a sixth of reading the routes.
That still takes about 1.5 µs for each, or 150 ms for the primary routes of 100,000 hosts. Reading only the awaited hosts' reports first would save about 90 ms by arithmetic, and is not built.
