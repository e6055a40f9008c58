# Loading a fleet, and renewing its leases

## Problem

Loading 2,000,000 VMs and 53 million rules on 100,000 swarm hosts took [260 s](where-the-time-goes.md) on 32 cores. The goal is a quarter of that.

All figures here are from a busy shared machine, with Intel cores, clusters in `/dev/shm`, and builds without inlining between codegen units. Each is one run unless two are given.

## Result

`bench fleet --swarm --scenario region` on 16 cores. The two versions alternated at 20,000 hosts. The later one also has the shards, the allocator and the agent's shared policies.

| | 20,000 hosts, `d521ea76` | 20,000 hosts, now | 100,000 hosts, now |
|---|---|---|---|
| Load, s | 37.0, 38.9 | 23.3, 21.8 | 125, of which 36 for the policies |
| Core-seconds until then: swarm | 213, 211 | 126, 114 | 885 |
| The three store nodes | 146, 150 | 121, 116 | 740 |
| Peak memory of a store node, GiB | 1.0, 1.1 | 1.4, 1.3 | 4.0 |
| Bytes that the store nodes wrote; sent to relays, GB | 3.0; 3.3 | 2.9; 3.8 | 15; 45 |

**The goal is not shown.** The ratio is 0.6 at 20,000 hosts. The full size has not run on 32 cores; on 16 it took about half of the old time on 32, and kept most of them busy.

| Limit at full size | Counted as | Seconds |
|---|---|---|
| All CPU time on 32 cores | About 1,700 core-seconds, leases included | 53 |
| The thread that applies entries | 17 µs for each placed VM, after the policies | 34 |
| Parsing the policies on a leader's eight job threads | 2.3 µs for each rule | 15 |

## Where the time went

At 4,000 hosts, two thirds of the cluster's samples were in the simulated hosts, and the largest part of those in the agent's scheduler of fetches. The store's lock was the second limit.

### The agent's scheduler

Each body and each built index made the agent check the priority of 32 entries again, list 64 candidates, and compare each one's owner with those of 16 running fetches. A host has 84 bodies.
Now a full queue of closed gates lists nothing, and first fetches, which all have one cost, are taken in the order of their owners until the free slots are filled. Priorities are checked
again only if an entry can become more urgent.

At 4,000 hosts, the swarm went from 78 to 28 core-seconds. All VMs arrive at once at that size. The scheduler is still about a quarter of a host's cost, and no other part stands out.

### Applying a bulk load

`measure_state --region --hosts 30000` on four cores, in µs for each VM. Every row ended with the same snapshot, byte for byte.

| Change | Creating a member | Placing a VM | Its effects |
|---|---|---|---|
| None | 8.5 | 30.5 | 19.4 |
| Five lookups of each VM instead of about twelve. Checks and effects on four threads | 8.7 | 19.0 | 7.5 |
| The table and three groups of indexes on a thread each | 7.5 | 13.5 | 7.8 |
| New records built by the checking threads, eight of those, and mimalloc | 6.7 | 11.6 | 6.0 |
| The same at 100,000 hosts | 7.0 | 11.8 | 5.4 |

The time is cache misses in maps with string keys. Threads overlap them, and save no CPU time. Interning the ids would, but changes every table and index, and was not built.

### Fetches

A bulk entry holds the lock for about 0.1 s, and a load has one after another, while the hosts of earlier entries fetch their bodies. So a store node now answers fetches of current versions from a copy of
its tables during such an entry. The copy omits the VMs, so that the entry copies none of their nodes. Four threads also take bodies from one queue, in place of a task and a wake-up for each.
This followed from reading the code, and was not measured by itself.

### The benchmark's part

A real importer can do each of these.

| Change of the loader | Gain |
|---|---|
| One pass over the hosts instead of five | 24.5 to 22.8 s at 20,000 hosts. The relays fetch more, 3.8 GB instead of 3.1; the cause was not traced |
| 24 requests of policies at once instead of 8 | None on 16 cores, where the leader has four job threads. Not measured on 32 |
| The members of groups are created while later policies load | None at 20,000 hosts on 16 cores, which were already busy: 22.8 and 23.0 s |
| Items are built when their request is sent | Not measured apart |

The swarm no longer slows the timers of a loading host.

## What was not changed

- **The bytes to the relays.** VMs are placed at random, so each relay needs a large part of all policies, and its 128 MiB cache cannot hold them. How much of the 45 GB is repeated was not counted.
- **The snapshot trigger.** The log is about 2 GB on each node. Most of the rest was snapshots and the zeros that prefill segments, at up to 16 MiB/s for as long as the load lasts. By calculation, three times the threshold while the log grows
  fast would save 1.6 GB on each node, and need more disk.
- **Replay after a load.** A snapshot of the full fleet has 1.6 GB. It is read in 4.5 s and indexed in 1.8 s on four cores. But the VMs add too few bytes to the log to trigger one, so a node that restarts
  before the next snapshot applies them again, in about 45 s by the table above. A trigger by the time of applying would write snapshots throughout a load.

## The cost of a renewal

A witness used half a core at 100,000 hosts, because it woke for nearly every request. From 4,000 requests per second, it now sleeps for 1 ms after a batch that is not full. No lease rule depends on that delay.

| Cores of one witness | Before | Now |
|---|---|---|
| 20,000 hosts, alternating | 0.142, 0.137 | 0.091, 0.087 |
| 100,000 hosts | 0.47 to 0.55, on another machine | 0.26 |

The swarm's requests arrive in small bursts. With evenly spaced ones, `measure_witness --threads 1 --window 150 --rate 45000` gives 0.23 to 0.27 cores.
About 60% of the rest is the kernel, which on loopback also delivers each reply. HMAC is about a fifth. Keeping each session's key would save four of its ten compressions for 20 MB of memory, and was not built.

## The swarm's own cost

A thread's lease requests now leave in one call for each witness and tick, and its replies arrive in one. An event reads one clock instead of four.
**That gained nothing measurable:** 2.09 and 2.09 cores before, and 2.09 and 2.00 after, at 20,000 hosts and 1,000 changes/s. At 100,000 hosts on 12 threads it uses 4.0 cores.

The profile is flat. The kernel is a fifth of it, and no function exceeds 4%. The rest is mostly the state machines of agents and relays, whose memory is cold at each event. An update costs about 28 µs there, with its relay's share,
so only a cheaper agent makes a wide change in the swarm faster. The swarm's memory grew from 275 to 360 KB for each host, along with the change of its allocator.
