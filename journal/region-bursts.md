# The bursts of a region

[At 100,000 hosts](where-the-time-goes-0.4.md), a refresh of the block list and a burst of VM writes made operations fail, a wide change delayed narrow ones, and the load took 79 s.
Most of the wait was in the hop `commit`, so the suspect was work under the state's lock. **That guess was wrong, and all four goals are still missed.**

## Method

Two builds alternated three times on an idle virtual machine with 32 cores, without link-time optimization. Both had temporary timers around each hold of the state's lock, the shards
and the body builds, and sampled admission and each thread's time in the run queue. No run had a violation or a drop.

- **N** is the earlier measurement of `dcd70c45`, without the timers.
- **S** has the swarm's deferred edits (`1907c711`), and whatever else followed `dcd70c45`. Its first run was disturbed: its vCPUs waited for 471 s, against 2 to 35.
- **C** is S with shared answers (`19b35e30`) and with preparations reported as confirmations (`f332b191`).

Times are in ms, one entry per run. The hop `commit` includes the wait for admission.

| | N | S | C |
|---|---|---|---|
| Narrow p99, alone | 7.8, 7.3, 7.0 | 9, 7, 8 | 7, 8, 8 |
| The same, beside a change on 80,000 hosts | 51, 38, 35 | 35, 31, 85 | 31, 59, 33 |
| That change's p50 | 111, 103, 82 | 70, 40, 45 | 53, 53, 40 |
| `calm`, narrow p99 | 78, 66, 77 | 54, 55, 61 | 54, 59, 52 |
| `calm`, wide p50 | 100, 91, 89 | 52, 47, 51 | 50, 49, 47 |
| `rule-burst`, narrow p99 | 212, 181, 187 | 146, 104, 118 | 112, 101, 106 |
| `refresh`, narrow p99 | 1,282, 1,067, 866 | 1,382, 891, 916 | 1,928, 1,473, 1,284 |
| `refresh`, failures | 109, 17, 3 | 183, 0, 18 | 224, 249, 2 |
| `vm-burst`, narrow p99 | 2,534, 1,805, 1,784 | 2,789, 2,820, 2,786 | 2,648, 2,333, 2,700 |
| `vm-burst`, failures | 17,498, 15,158, 13,971 | 12,282, 11,398, 10,916 | 9,470, 8,442, 8,075 |
| `vm-burst`, seconds in body builds | | 7.4, 8.3 | 0.74 |
| Load, seconds | 81, 79, 77 | 115, 80, 85 | 79, 82, 79 |

## What stalls the commit

In `refresh`, no hold of the state's lock exceeded 32 ms, and beside a wide change none exceeded 3 ms. But admission was closed during both bursts. The sequence is:

1. The simulated hosts and the 1,000 real agents get work at once, and the machine has no idle core.
2. The median change takes over 100 ms to be acknowledged, so the [backlog limit](admission.md) falls towards 256 changes.
3. Writes of all tenants queue for admission, which the driver counts as `commit`, and get 429 after a second.

So slow hosts cause the wait, and not the reverse. Real hosts do not share cores, and a region might not show step 1. That is unmeasured. Step 3 is the product's:
the limit cannot tell a stall of one second from overload, and refuses every tenant in both.

## Changes

| Change | Its own gain | |
|---|---|---|
| The swarm confirms an edit of a settled host at once, and passes merged edits to the host's state machine later. It fails the run if the machine would have answered otherwise | N against S: a wide change takes half the time, and the busiest thread in `calm` falls from 51% to 39%. This corrects the measurement; the product is no faster | Kept |
| A store node builds a large body or delta once, and not for each relay | S against C: a tenth of the build time in `vm-burst`, which has no preparations, and a quarter fewer failures | Kept, with tests that count the builds |
| A change's status lists its awaited hosts outside the state's lock | Removes a walk over up to 100,000 hosts from the lock. Not timed | Kept |
| A change's hosts are intersected with the live ones as bitmaps (`757c8830`) | Deriving the effects of a wide patch takes 0.51 ms instead of 1.00, and of a set patch 0.88 instead of 1.77. Local, on a shared machine, which ran that side about 15% faster overall | Kept |
| The driver sends 64 probes after at most 50 wide changes a second, and 4 after the others | Every write of `vm-burst` is wide, and asked for 64. At 300 such writes/s on 400 hosts, 40 of them real, the agents use 0.66 cores instead of 1.31 and the driver 0.52 instead of 1.10. One local run each, with `--probes-per-change 64` for the old count | Kept |
| Hosts report a preparation's progress as confirmations (`f332b191`) | It removes 400,000 full reports from a refresh, but the coordinator held the lock as long: 1.43 s against 1.47. The phase's p99 was worse in all three pairs, for an unknown reason | Reverted |
| A bulk load updates the attachments on four threads (`6390c86e`) | 77.3 ms instead of 78.6 for 5,000 placements. Local, on a shared machine | Reverted |

## The missed goals

| Goal | Roofline | Now | Attempts | What remains |
|---|---|---|---|---|
| `refresh` without failures | About 6 ms of work on each host, in parallel | About 1 s | The cheaper swarm; confirmations for preparations | On one machine the real agents alone need an estimated 6 core-seconds, and each simulated host still fetches. The backlog limit should outlast such a stall |
| `vm-burst` at 2,000 writes/s | A batch of 400 applies in 7 to 15 ms, and its effects take 3: under a tenth of the interval | About 1,800 of 3,400 operations/s | The cheaper swarm; shared answers | The real agents take 9 cores. The swarm has a lower priority: it gets 6.8 cores while its busiest thread is 72 to 83% busy |
| Narrow p99 within 2x beside a wide change | A delay of 0.2 ms, to link 80,000 hosts' chains | 4x to 11x; `commit` takes 25 ms or more | The cheaper swarm; the bitmaps | The applying thread waited for the lock for at most 9 ms. The rest is probably the consensus threads' wait for a core |
| Load in 58 s | 20 s | 79 s | Shared answers; four threads for attachments | Placements hold the lock for 33.5 of 56 s, at 84 ms for 5,000. The stores' threads also wait for two cores in the run queue |

Deriving effects is still linear in a change's hosts on the applying thread. Chains of bitmaps would avoid that, but were not built: at these rates the derivation is 0.7% of that thread.

A batch of 400 addresses in a group of 100,000 exceeds the 390 edits that the group's [hash table](set-lookup.md#hash-tables-and-filters) allows, so each agent builds it again for every batch, in about 2 ms.
That is 1% of a real host's core, but several cores for the benchmark. Fewer builds would slow down lookups, so it stays.

A load has no dominant step. In one process, 2M placements took these seconds (local, on a shared machine), so only applying entries in parallel could halve it:

| Decoding | Resolving | Checks | Preparing | Committing | Audit | Effects | Other |
|---|---|---|---|---|---|---|---|
| 2.6 | 3.1 | 4.8 | 5.0 | 8.9 | 4.6 | 11 | 3.1 |

## Snapshots

`measure_state --region --hosts 100000 --during-snapshot` applies entries while a snapshot is held. Capturing it takes under 0.5 ms. A patch then has a p99 of 59 µs and a maximum of 0.6 ms,
and the slowest batch takes 7.6 ms. These figures are local, on a shared machine. The competition between the snapshot's writes and the log's is not measured.
