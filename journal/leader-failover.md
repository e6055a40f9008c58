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
