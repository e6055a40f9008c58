# One lookup for all the sets of an address

## Problem

A candidate rule cost 9 to 16 ns after five local variants ([set-lookup.md](set-lookup.md)). Ten rules per port gave 5.5M packets/s, and 1,000 sets on one
port 0.04M. The goal was 10M, with a membership change whose cost does not grow with the set.

## Options

| Question | Option | Decision |
|---|---|---|
| Value of an address | An interned bitmap of its sets | Not built. With 100 overlapping sets, most combinations occur once, so it is a second cache miss and a second table |
| | One 4-byte entry per member: part of the hash, and the set's number | Chosen. The IPv4 hash is invertible, so a bucket and an entry prove a match in one cache line |
| Scope | One index per host | Not built. Tenants reuse addresses, so one could lengthen another's buckets |
| | One per policy | Not built. A group that 16 policies name would be stored 16 times |
| | One per distinct list of a VM's sets | Chosen, with a limit of 1 GiB per host |
| Changes | Copy on write | Not built. A tree of pages adds a dependent miss |
| | Append an entry that makes the address uncertain | Chosen. One index is right for every version, and the set confirms uncertain matches |
| Build | When a gate opens, or after enough edits | Not built. Idle VMs would pay, and edits would cause work that is linear in the sets |
| | After as many set searches as there are members | Chosen. A search and the insertion of a member cost about the same, 10 to 45 ns |

The Bloom filters were deleted; b9dc705 has them.

## Steps

`measure_sets SHAPE --seed 7` on a busy machine, uniform matches / misses in M packets/s. Each row has its control from the same call; single runs differ by up to 1.6x.

| Step | Shape | Filters | Index |
|---|---|---|---|
| The index for every policy | `shared-ports` | 6.2 / 10 | 21 / 27 |
| | `port-ranges` | 5.6 / 5.8 | 38 / 37 |
| | `shared-ports --ipv6` | 6.4 / 5.5 | 6.1 / 9.9 |
| | `few-sets` | 66 / 65 | 32 / 101 |
| | `few-sets --ipv6` | 26 / 26 | 13 / 40 |
| Only where a packet has two candidates; contiguous, prefetched overflow lists | `few-sets` | 42 / 39 | 54 / 37 |
| | `shared-ports` | 5.4 / 6.6 | 21 / 26 |
| | `shared-ports --ipv6` | 5.4 / 6.1 | 8.6 / 17 |

With one candidate, the index halves the rate of matches and raises that of misses. Such policies keep the direct search, which has the better worst case and needs no memory.

The first version rounded a prefix's level down, so a /31 counted as one exact address. The reference check of the new shape `one-port-prefixes` caught it.

## What limits it

With sets of 100, which stay in the cache, a miss takes 3 to 5 ns and a match 18 to 26 ns. A match has no hot instruction: it is spread over the port's row, the
128-byte bitmaps and the outcome. With sets of 50,000 the index has 11 to 540 MB, and a miss takes 20 to 33 ns, which is this virtual machine's throughput of
random reads. `rte_acl` rejects a miss in 9 to 15 ns, with sets that are 500 times smaller. IPv6 and prefixes pay two to four more cache misses to confirm a match.
Exact entries for them would need whole keys, and were not built.

Adopting a change and planning again took 3.3 and 3.5 µs with 20 sets of 1,000 members, and 2.4 and 2.5 µs with 1,000,000. It grows with the number of sets: 46 µs for 1,000.
After 40,000 edits, `shared-ports` ran at 20 / 23.

## The neighbours

`hostile-sets-neighbor` gives a VM 16 policies of 4,096 rules, whose sets all have a prefix next to the packets' address. The index then excludes nothing.

| Build | Slowest neighbour's rate | Longest wait for the worker |
|---|---|---|
| One candidate per round | 40% (0% to 69%) | 62 ms |
| 64 candidates of a lone packet at once | 98% (91% to 101%) | 5.8 ms |

The cost estimate had assumed 40 ns per search, which holds only when 64 packets overlap their misses. Such a VM gets batches of one.

A packet still takes about 3 ms. The benchmark's neighbours always have frames, but a real ring runs empty, and fair queueing would then start the next such packet.
So the port pauses after a long turn. The trigger is the number of searches, not the time, because a descheduled worker would otherwise throttle an innocent port.
Suspending a lookup between turns would remove the stall itself; it was not built, because a lookup must finish under one snapshot.
