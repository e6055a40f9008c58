# The leader's pipeline and its shards

**Problem.** One mutex covered applying the log, routing effects, reading reports, timers, socket writes and every API read. [At 100,000 hosts](where-the-time-goes.md) the leader
collapsed below 3,000 changes/s while it used three cores, and five wide changes a second collapsed it at 1,400. An earlier profile counted 181 to 214 µs under the lock for each narrow change, and 3 µs for each host of a wide one.

## The division

| Part | Decides | Why there |
|---|---|---|
| Applying | The state, the effects and each host's chain | Every voter needs them, so that a new leader can send at once |
| Coordinator (`Leader`) | Sessions, full reports, whole states, placements, floors, acknowledgement | Each needs the replicated state, and is rare: a full report follows only a change of a VM |
| Shard | Routes, sending, hedging, confirmations, preparations, late hosts | They happen for each host of each change, and need no state but the session and the chain |
| `RelayQueues` | When a relay gets its next message | A host's two relays are random, so every shard needs every relay. With a queue in each shard, four shards would give each relay a quarter of the messages per shard, or cost four times as many |

| Option | Result |
|---|---|
| A second replica for distribution, as in the prototype | Not built. It doubles the state's memory and the time to apply, and every API handler must then allow for a leader that trails the state. Here the coordinator is in step with the state, and only the shards trail |
| Publish the whole state after each batch of entries | Not built. `Tables` is persistent, but the indexes that every write reads are not, and a shared policy is copied whole by its next patch. So a read-write lock remains for the state, and only the eras, the suspension and the waits are published |
| A watermark with exceptions from each shard | The messages between threads are reliable, so a list of completed changes says the same, and carries each change's `Server-Timing`. A shard on another machine would need the watermark |
| Reports in the shards | Nearly every use of a full report needs the VM's grants. The coordinator keeps them, and passes the shard what they confirm |

**Order.** A relay's confirmations bypass the coordinator only while nothing of that link waits there. Otherwise a confirmation could overtake the report which proves that the host is in another lineage.
The coordinator's messages to relays reach the workers before the entry reaches the shards, so a revocation or a term's notice precedes the effects.

**Late hosts.** `Fencing::handle_tick` visited every host once any change was 150 ms old, and described each late one to the fencer, every 25 ms. A shard now visits a change's holders once, when the change
passes that age. A wide change that is merely slow makes most hosts late, and none of them may get an early floor then, so a sample stands for them for a second.

**A silent shard.** The first version ran the fencer only on complete rounds of answers, so one stalled shard kept the dead hosts of the others from being fenced. Now each shard is probed on its own, and the fencer
runs without blame meanwhile, as it does while the relays lack capacity. The simulation delays each message between the leader and its shards, and stalls shards.
Its new timing made one test miss its bound: a fence ended at the first tick after the lease, up to 25 ms late. The leader now ticks when the approvals end.

## Measurements

All are single runs on a busy shared machine, without link-time optimization or inlining between codegen units.

`measure_leader` runs the state machines on one thread, with 100,000 hosts and two shards:

| Work | Total | Under the state's lock | Largest parts |
|---|---|---|---|
| A narrow change | 128 µs | 27 µs | Shards 56, encoding 28, applying 23, queues 17 |
| Each host of a wide change | 0.26 µs | 0.015 µs | Confirmations 0.115, sending 0.082, encoding 0.025 |

The roofline for a host of a wide change is 0.2 µs. The earlier 3 µs came from a running store, and included its sockets.

The swarm had 100,000 hosts with 400,000 VMs and 1M rules, a 30 s lease, and 16 CPUs for everything. Phases took 8 s. Cells are the narrow p50 / p99 in ms.

| Phase | 2 shards | 4 shards | 4 shards, a quarter of the message budget |
|---|---|---|---|
| 1,000 changes/s | 11 / 28 | 7.7 / 145 | 8.0 / 21 |
| 3,000 changes/s | 17 / 132 | 12 / 48 | 13 / 99 |
| 1,000 changes/s, and a change on 28,000 hosts every 2 s | 10 / 22 | 6.8 / 31 | 8.4 / 42 |
| The calm phase of `region` | 39 / 220 | 36 / 191 | 34 / 168 |
| Accepted of 6,000 changes/s | 4,710 | 5,109 | 5,577 |
| The p99 with a killed leader | 689 | 761 | 776 |

The tails are mostly the swarm's own queues. In a fourth run, other work took half of the swarm's CPU time, and the store refused writes from 3,000 changes/s on.
The applying thread used 0.3 cores at 5,500 changes/s, and the coordinator 0.1. The workers' time is mostly system calls and wake-ups.

## Capacity

On a quiet machine with 100,000 hosts, the first version accepted only 3,300 to 5,500 changes/s, and fewer under overload. The limit was before delivery, and 3,000 hosts show it too.
Applying takes 40 to 50 µs for each entry, so the roofline is over 20,000 changes/s. Cells are the changes/s accepted at 3,000 hosts, on the busy machine, one for each run of 4 or 5 s.

| Step | 10,000 offered | 20,000 offered |
|---|---|---|
| The first version | 6,498 | 4,796 |
| Threads are woken after the lock is released, and an author that resumes after its acknowledgement skips the coordinator | 8,580 | 5,458 |
| [One read of the state for a write](admission.md), and none for a refusal | 8,640, 9,432, 9,482 | 6,714, 7,480, 6,862 |
| Slices of 2 ms under the lock, not 0.5 | 9,855, and 7,926 in a disturbed run | 8,679, 5,298 |
| The same with 2,048 active writes, not 512. Not kept | 9,835 | 7,919 |
| Slices of 8 ms | 9,972 | 8,726 |

The slice is now 4 ms. No thread uses more than 0.45 cores, but each waits for a CPU over half as long as it runs, and the lock is idle while its next owner wakes.
The throughput still falls under overload. The driver's one HTTP/2 connection is a suspect, because one task decodes every request, refused or not.
With all of these, the swarm of 100,000 hosts ran every phase above without a failure, and 6,000 changes/s took 49 / 407 ms. In the run before it, the machine's load average was 127, and the store refused writes even at 1,000 changes/s.

## Failover

An election takes 100 ms. The rest is the new leader reading 200,000 routes with their reports, at 3.5 µs each, nearly all of it cache misses on one thread. The shards' answers wait in the same queue.

| Attempt | Result |
|---|---|
| A hash index of the host ids | 442 to 312 ms in `measure_leader` |
| The secondary routes in steps over 400 ms, or over 1 s | No change: the steps joined the queue before the first confirmations |
| The steps start once the primary routes should have been read | Kept. The slowest change took 416 ms, against 855, in one run each |
| Loops that read each batch's host records ahead, to overlap the misses | No gain beyond the noise. Removed |

The roofline is the election and one change, about 120 ms. It needs routes that outlive the election: relays would report their hosts to every voter's shards. That is not built, nor are shards on other machines.
