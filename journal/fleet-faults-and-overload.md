# Faults, ten times the rate, and sets at 30,000 hosts

Two sets of 79 machines, laid out as in docs/performance.md, with builds without link-time optimization. Neither ran the floor or 0.1,
so their figures compare only with each other. Times are p50 / p99 in ms.

| Machines | Code | Workload | Narrow | Wide | Commit hop, median | Failed | Dropped VM-seconds |
|---|---|---|---|---|---|---|---|
| A | e4a011a, pacing rotated | Without sets | 20 / 89 | 119 / 622 | 4.8 | 0 | 0 |
| A | The same | 3,000 changes/s for 60 s | 1,692 / 12,004 | 2,249 / 8,345 | 98 | 21,642 | 0 |
| B | de687aa | Without sets | 34 / 218 | 180 / 624 | 9 | 0 | 0 |
| B | The same | Faults, without sets | 32 / 511 | 145 / 4,647 | | 55 | 0 |
| B | The same | With sets | 71 / 1,094 | 535 / 2,692 | 10 | 42 | **246, and 4,137 in the cold start** |

On B the client, commit and leader-relay hops all took 1.5 to 2 times as long as on A. Slower machines are the likely cause, but without a control
the 30 commits in between are not cleared.

## The wide p99 is one event

Of 100 wide changes, the p99 is the second slowest. On A the slowest was the replacement of a wide policy, whose hosts index it before the commit.
The second (621 ms) fell into the 4.8 s in which one 20,000-rule policy on 18,750 VMs was replaced. 448 ms of it was the host's round trip,
on machines where 94 agents share a core. Outside those two events the slowest took 176 ms. Pacing cannot move this figure.

## 3,000 changes/s collapses after 15 s

For 14 s the mean was 60 to 210 ms. Then the commit hop rose from 11 to 99 ms, the store began to answer 429, and most of the latency moved
in front of the store: 1,087 of 1,367 ms at the median. The driver used two cores and ran 223 ms late at its p99, and the leader's tunnel was at 67%.
The cause is not established. A second
run was meant to profile the leader, but reloading the fleet used up its time, so the profile shows only JSON parsing. The backlog limit of 9a567d5 is
therefore unmeasured at this size.

## Sets overload the agents' machines, and healthy hosts dropped traffic

Two probes found a closed gate on hosts that had no injected fault, which violates P6. Nothing was wrongly allowed. Both hosts were on one agent
machine, and the last host of most sampled fleet changes was on that one or on one other. Changes also waited in the `fence` hop there, so those hosts were late
enough to lose their leases. Whether probation had shortened the leases was not recorded. slow-hosts.md has a reproduction and its causes.

The scenario with sets has two wide changes per second instead of one, a quarter of them on all 600,000 VMs. By reading, an edit of a set also
rebuilds every gate that uses it, where an edit of a policy replaces one index in place.

| Change | p50 / p99 | Control | p50 / p99 |
|---|---|---|---|
| Membership | 73 / 1,086 | One rule on the same hosts | 72 / 1,175 |
| Membership of a group of 50,000 | 401 / 1,991 | The same | 500 / 3,003 |
| Fleet policy; its set | 594 / 2,660; 828 / 2,391 | Wide edit | 438 / 2,921 |

The ratios meet their goals, and mean little while all of them queue.

## A run that was lost

Starting a new cluster from the plan of the running one, with no pause between stopping and starting, never became ready in 10 minutes. Old agents probably reached the
new store, with its history id and a position beyond its log, which is proof of loss and stops it. The logs of the start were not kept. A plan of its own for each run avoided it.
Meanwhile the busiest relays used 91% of their three cores, probably for session requests, which agents repeat every 200 ms.
