# Where the time goes

The main job at full size: 100,000 hosts, 2,000,000 VMs and 53 million rules, in the [swarm](../docs/benchmarking.md#the-swarm).

**The baseline is commit `5db07d57`:** release 0.3 (`17fa28e8`) plus the swarm and a `MAX_VMS_PER_GROUP` of 200,000. The runs below used `22356bd4`, whose Rust code is the same, unless they say otherwise.

```sh
RUSTFLAGS=-Cforce-frame-pointers=yes CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release
scripts/measure_time_table.py --timeout-ms 5000                                    # the region
scripts/measure_time_table.py --timeout-ms 5000 --phase narrow,changes=1000 ...    # the other phases; --profile NUMBER
```

The machine was an otherwise idle virtual one: 32 AMD EPYC cores, 128 GiB, one disk for three store nodes, and no delay between zones. 99,000 hosts
and 96 relays were simulated on 24 threads, and 1,000 real agents were probed. **Each row is one run.** Latencies are p50 / p99 in ms. They include the
operations that timed out after 5 s, and omit refusals. No run had a promise violation or a crashed node.

## The limits

| Step | Measured | Limit | Counted as |
|---|---|---|---|
| Narrow change, at 1,000/s | 9.5 / 47 | 0.48 ms | One `fdatasync` of 0.20 ms, and three loopback round trips of 0.093 ms: client, follower, relay |
| Change on 81,500 hosts | 162 ms | 9 ms | That, and 850 hosts per relay at the 10 µs per update to which a relay paces itself. The 24 threads of the swarm need more: see below |
| Patch of the block list, on 99,000 hosts | 116 ms | 11 ms | The same for 1,030 hosts per relay |
| Rate of narrow changes | 2,000/s stable; 2,600/s at most | About 25,000/s | Not measured here: an earlier profile's 38 µs per entry on the Raft thread |
| Load | 255 to 266 s | 20 s | The 39 GB that the store nodes wrote, at the disk's 2.0 GB/s. The 38 GB to the relays need 5 s, at 2.4 GB/s from each of three nodes |

The load's limit counts the bytes that this design writes. A design that writes less has a lower one. Two more loads, whose runs have no report, took 294 and 311 s.

## The region collapses, even in its calm phase

| Phase | Offered/s | Accepted/s | Failed | Narrow | Leader's cores | Busiest swarm thread |
|---|---|---|---|---|---|---|
| `calm`, 30 s | 1,416 | 1,018 | 9,313 | 2,234 / 5,511 | 2.6 | 41% |
| `drain` | 1,451 | 1,323 | 2,600 | 1,785 / 5,368 | 2.7 | 43% |
| `rule-burst` | 5,438 | 1,497 | 37,035 | 4,274 / 5,925 | 3.4 | 39% |
| `recovery` | 1,426 | 1,125 | 3,460 | 2,397 / 5,920 | 2.9 | 40% |
| `refresh` | 1,438 | 1,230 | 4,075 | 2,091 / 5,826 | 2.8 | 40% |
| `recovery` | 1,448 | 1,081 | 2,384 | 2,325 / 5,489 | 2.5 | 43% |
| `vm-burst` | 3,382 | 250 | 33,822 | 5,007 / 6,406 | 1.3 | 80% |
| `recovery` | 1,400 | 0 | 13,998 | 5,512 / 6,118 | 0.9 | 90%: saturated |

"Leader" is the busiest store node. After the VM burst the final reads did not finish within their 120 s, so that run's dropped traffic is unknown. In the other runs it was 0.
A second run's `calm` accepted 904 of 1,433/s. In the last two rows the swarm is at or near saturation too, so they do not measure the centre alone.

## Its parts, one at a time

| Phase | Accepted of offered, per second | Failed | Narrow | Cores: leader, swarm | Busiest swarm thread |
|---|---|---|---|---|---|
| Narrow changes | 1,006 of 1,007 | 0 | 9.5 / 47 | 2.8, 6.1 | 29% |
| **The highest stable rate tried** | 1,997 of 2,008 | 0 | 22 / 133 | 3.4, 7.3 | 36% |
| | 2,552 of 3,015 | 1,738 | 793 / 1,985 | 3.4, 7.7 | 37% |
| | 2,132 of 4,014 | 13,298 | 1,515 / 5,078 | 3.6, 7.2 | 37% |
| Idle again after 5.6 s | 2,576 of 10,020 | 27,720 | 5,001 / 5,610 | 3.1, 7.6 | 38% |
| 1,000/s, and a wide change every 2 s | 996 of 997 | 0 | 9.9 / 173 | 2.3, 6.6 | 31% |
| 1,000/s, and the leader is killed | 1,001 of 1,001 | 0 | 11 / 1,029 | | 29% |
| Only 4.2 patches/s of the block list | 4.2 of 4.2 | 0 | | 0.6, 6.0 | 36% |

On 20,000 hosts, 3,000 changes/s took 7.4 / 19. So the fleet's size, and not only the rate, sets the limit.
A witness used 0.47 to 0.55 cores. A store node had 2.8 to 4.7 GiB, the swarm 26, the real agents 7 to 8, and the driver 5.

## The highest stable rate of the whole mix

**It is 775 operations per second, 55% of `calm`, in both commits; at 70% operations fail.** Stable means here that none failed in 15 s. `5db07d57` and then `a65a409c`, which has
[the fixes since 0.3](cost-of-closing-the-wrong-answers.md), ran **once each** on one machine, with the phases in this order. A share scales all four rates of `calm`.

```sh
scripts/measure_time_table.py --timeout-ms 5000 --phase narrow,changes=1000 \
    --phase calm,seconds=15,changes=250,vms=50,patches=1.25,migrations-per-hour=6750 \
    --phase calm,seconds=15,changes=400,vms=80,patches=2,migrations-per-hour=10800 \
    --phase calm,seconds=15,changes=550,vms=110,patches=2.75,migrations-per-hour=14850 \
    --phase calm,seconds=15,changes=700,vms=140,patches=3.5,migrations-per-hour=18900 \
    --phase narrow,changes=2000 --phase calm,patches=0 --phase calm,vms=0
```

| Phase | Offered/s | `5db07d57`: accepted/s, failed | Narrow | `a65a409c`: accepted/s, failed | Narrow | Leader's cores, in each |
|---|---|---|---|---|---|---|
| Narrow changes | 1,008 | 1,007, 0 | 9.2 / 42 | 1,008, 0 | 9.2 / 67 | 2.3, 2.3 |
| 25% of `calm` | 360 | 359, 0 | 5.3 / 141 | 359, 0 | 4.9 / 89 | 1.4, 1.4 |
| 40% | 583 | 574, 0 | 9.7 / 313 | 582, 0 | 9.4 / 280 | 1.8, 1.9 |
| **55%** | 775 | 773, 0 | 13 / 291 | 763, 0 | 19 / 586 | 2.1, 2.2 |
| 70% | 994 | 777, 252 | 601 / 3,687 | 861, 294 | 1,368 / 5,002 | 2.0, 2.2 |
| Narrow changes | 1,992 | 1,987, 0 | 16 / 111 | 1,989, 0 | 19 / 177 | 3.3, 3.2 |
| `calm` without the block list's patches | 1,442 | 1,436, 0 | 35 / 176 | 1,429, 0 | 63 / 175 | 2.9, 3.0 |
| `calm` without creations and deletions of VMs | 1,021 | 1,016, 38 | 106 / 949 | 1,020, 1 | 42 / 660 | 2.1, 2.2 |

The loads took 269 and 249 s, and the store nodes wrote 40 and 43 GB. Neither run had a violation, a drop or a crashed node, in 55,000 probes each. The swarm's busiest thread was at most 47% busy.

- **The block list's patches matter most.** Without those 5 operations per second, the rest of `calm` is stable. Without its 400 operations on VMs, it is not. Even 1.25 patches/s beside a quarter of the other load give a higher p99 than 1,000 narrow changes/s alone.
- Near the limit, `a65a409c` had the higher median in four phases and the lower in one. Single runs cannot tell that from noise: the baseline's own p50 at 2,000/s is 22 above and 16 here.

## When the hosts had finished

| Step | Relays had it | 50% | 90% | Last | Acknowledged | Why the last were last |
|---|---|---|---|---|---|---|
| First lease | | 5.0 s | 8.9 s | 10.0 s | | The swarm starts 10,000 hosts a second, and the centre kept up |
| Load: policies; VMs | | | | | 31 s; 262 s | |
| Load: a host's last gate | | 249 s | 264 s | 266 s | | They were last in the loader's fifth pass over the hosts. The last gate opened 4 s after the last acknowledgement |
| Change on 81,505 hosts | 13 to 41 ms | 68 ms | 111 ms | 152 ms | 162 ms | They waited for others: 3,400 hosts take turns on each of the swarm's threads |
| Patch on 99,000 hosts, alone | 20 to 45 ms | 65 ms | 82 ms | 97 ms | 116 ms | The same |
| The same patch in `calm` | 952 to 993 ms | 1,023 ms | 1,057 ms | 1,071 ms | 1,186 ms | It waited for the leader. The hosts' part stayed under 120 ms |

Of an isolated wide change, the centre accounts for the time until the last relay and that after the last host: 51 of 162 ms, and 64 of 116.
The rest is mostly the swarm's, and real hosts would do it in parallel.

## What a narrow change waited for

Means in ms, by `Server-Timing` hop. Hops under 3% are omitted. `client` is the time before the leader's handler ran and after it answered, repeats included.

| Phase | Typical | Slowest 1% | The slowest 1% lay in |
|---|---|---|---|
| 1,000/s | commit 4.8, relay-batch 3.6, leader-relay 2.1 | leader-relay 21, commit 17, client 15, retransmission 7.5 | 4 of 150 intervals of 100 ms |
| 2,000/s | commit 15, leader-relay 4.4, relay-batch 2.1 | client 56, leader-relay 51, commit 28, retransmission 16 | 4 of 100 |
| 3,000/s | client 379, commit 246, retransmission 108, leader-relay 50 | client 2,195, retransmission 204, commit 202 | 38 of 100 |
| Beside wide changes | commit 5.3, relay-batch 3.4, leader-relay 2.3 | retransmission 73, commit 51, client 47, leader-relay 31 | 3 of 100 |
| `calm` | client 1,275, commit 632, retransmission 159, leader-relay 66 | client 2,505, commit 1,395, retransmission 964, fence 446 | 69 of 300 |

The slowest were not wider: their median policy had 30 to 39 VMs. Their last host was not a real one, and `relay-queue` and `host` stayed under 3%.
So at stable rates the tail is a few stalls of the centre. What stalls it was not identified.

## Computing, sending, disk and waiting on the leader

Mean numbers of threads in 2 s of `perf` samples. The leader has eight runtime workers, one `raft` thread and one `raft-log` thread. The rest of their time was asleep.
These profiles do not tell a sleep on the lock from an idle one. The script now tries to, which has not been checked at full size. The profiled phases had collapsed, apart from the load.

| Phase | Threads | Computing | Allocating | Sending | Wake-ups and locks | Disk: running, waiting | Runnable, without a core |
|---|---|---|---|---|---|---|---|
| Load | Workers | 0.62 | 0.05 | 0.04 | 0.58 | | 0.59 |
| 3,000/s | Workers | 1.19 | 0.19 | 0.53 | 1.11 | | 0.87 |
| | `raft` | 0.22 | | 0.13 | 0.10 | | 0.04 |
| | `raft-log` | | | | | 0.14, 0.37 | 0.02 |
| `calm` | Workers | 0.85 | 0.14 | 0.27 | 0.67 | | 0.96 |
| | `raft` | 0.11 | | 0.07 | 0.05 | | 0.06 |
| | `raft-log` | | | | | 0.07, 0.19 | |

| Phase | Threads running in a function, its callees included |
|---|---|
| Load | `Machine::update` 0.56: `State::apply` 0.26, recording effects 0.10, relays' messages 0.10. `scan_hosts`, for the benchmark's own poll of the status, 0.12 |
| 3,000/s | API handlers 0.78, of which finding the caller's token 0.11. `Machine::update` 0.58: applying 0.25, timers 0.10 |
| `calm` | `Machine::update` 0.64: timers 0.22, of which `Fencing::handle_tick` 0.17; applying 0.15; relays' messages 0.14. API handlers 0.35 |

## Bottlenecks, ranked

1. **The store's one lock,** by inference: its hold and wait times were not measured here. The leader collapses while it uses 2.6 to 3.6 cores of its ten threads, and the swarm is under half busy. Its workers spend as much on wake-ups and locks (1.11) as on computing (1.19). `Machine::update` runs for only 0.56 to 0.64 threads in all three saturated phases.
2. **The mix.** 1,000 changes/s alone take 9.5 ms, and the block list's patches alone 0.6 cores. Together with 400 creations and deletions of VMs per second they collapse, at half the stable rate of narrow changes alone. The patches matter most, and the whole mix is stable at 55% of its rate.
3. **Overload amplifies itself.** In `calm`, a third of `Machine::update` is timers, mostly `Fencing::handle_tick`, and retransmissions are in the typical change. Most of the wait is `client`, before any admission check.
4. **Group churn.** 2,000 creations/s in the largest group are each an effect for about 63,000 hosts. The store accepted 250/s, then nothing.
5. **Wide changes stall narrow ones.** One every 2 s raises the p99 from 47 to 173. The leader needs 41 to 45 ms to reach its last relay.
6. **The load,** at 13 times its limit. The VMs take 230 s, on the same lock. The store nodes write 39 GB and send 38 GB, for an estimated 2 GB of rules.
7. **Commit and report batching at low load.** `commit` is 4.8 ms against about 0.3, and `relay-batch` 3.6 ms. On 20,000 hosts, with 24 relays, they are 2.4 ms and under 0.2.
8. **Failover:** a p99 of 1.0 s in the phase of a killed leader.
9. **Witnesses** use half a core each at the default lease.

## How the swarm became cheap enough

| Problem | Tried | Result |
|---|---|---|
| A copy of each body for each host exceeds the memory | Hooks for shared content in the agent's cache were considered, but change the product. Instead the process holds the content, and the hosts follow its versions with empty content | 270 KB per host |
| A patch of the block list visits every VM of every host | Huge pages alone left about 55 µs per update on a busy machine, which would be 27 cores. So a settled host gets a set's edits merged, when it next needs them | 410,000 updates/s, with all leases, on 6.0 cores |
| The first full load had not finished after 540 s, with 24 cores busy | The profile showed work for each waiting VM in every event, and a loading host has an event every 40 ms. Three changes together: such a host's timers run every 400 ms, it gets four VMs at a time, and at most 80,000 gates are closed. The first alone showed no gain on a busy machine | 255 to 311 s, with the swarm 41% busy. The five passes probably make the relays fetch more |
| Real and simulated hosts cannot exchange a connection table | A migration between the two kinds gets another target | |

Before trusting a later gain, check `is_saturated`. The swarm needs about 6 cores for leases and 1,000 changes/s, and about 0.8 more for each further 1,000/s.
The load already costs it 2,200 core-seconds, so it cannot show a load of under 90 s until the agent's state machine is cheaper.
