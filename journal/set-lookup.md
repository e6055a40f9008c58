# Matching rules that name sets

## Problem

1,000 rules that name sets of 50,000 members expand to 50 million rules, and a membership change must not cost more in a larger set. The goals
were 10M packets/s per core, twice the rate of `rte_acl` on an expanded form that it can build, and a loss under 3% without sets.

## Options

| Option | Result |
|---|---|
| Expand sets into rules | Not built: one member would change up to 1,000 rules of every policy that names the set. |
| One map from an address to all its sets | Not built. It needs one search per address, but is specific to a VM's bindings, so the host could not share it as it shares a set. It is the likely fix for the last three shapes below. |
| Filter by the other fields, then search the candidates' sets (chosen) | The index is independent of the members: 170 to 510 kB for 1,000 rules, built in 0.3 to 0.6 ms (4.6 ms in one of six runs). |

The search uses explicit vectors, leaves of 256 ranges, one frontier for a batch's queries, and rank bitmaps for ports. The separate gains of
these were not recorded.

## Against rte_acl

`compare_sets.py` gives `rte_acl` sets of 100 members (10 in `both-sides`), which expand to 100,000 rules. Epochwall runs with those small sets
and with full ones of 50,000. Every match is compared with a linear scan of the rules, which uses neither the index nor the tree.

Millions of packets per second, from one run (`--run-count 1 --duration-ms 50 --seed 3 --build-timeout-s 30`) on a busy Zen 5 machine:

| Shape | Traffic | Full sets | IPv6 | Small sets | rte_acl, small sets | Ratio, full | Ratio, small |
|---|---|---|---|---|---|---|---|
| few-sets | uniform | 33.2 (33.2) | 6.8 (6.8) | 49.1 (49.1) | 23.6 (23.6) | 1.41 | 2.08 |
| few-sets | skewed | 38.5 (38.5) | 9.0 (9.0) | 54.8 (54.8) | 30.9 (30.9) | 1.24 | 1.77 |
| few-sets | miss | 27.2 (27.2) | 6.8 (6.8) | 40.7 (40.7) | 109.6 (109.6) | 0.25 | 0.37 |
| many-sets | uniform | 7.6 (7.6) | 2.4 (2.4) | 35.1 (35.1) | 9.9 (9.9) | 0.77 | 3.55 |
| many-sets | skewed | 10.4 (10.4) | 3.5 (3.5) | 46.9 (46.9) | 12.9 (12.9) | 0.81 | 3.65 |
| many-sets | miss | 6.1 (6.1) | 2.1 (2.1) | 30.6 (30.6) | 33.7 (33.7) | 0.18 | 0.91 |
| prefixes | uniform | 24.7 (24.7) | 4.8 (4.8) | 38.8 (38.8) | 27.4 (27.4) | 0.90 | 1.42 |
| prefixes | skewed | 29.8 (29.8) | 5.5 (5.5) | 61.9 (61.9) | 34.2 (34.2) | 0.87 | 1.81 |
| prefixes | miss | 20.1 (20.1) | 4.1 (4.1) | 49.9 (49.9) | 107.9 (107.9) | 0.19 | 0.46 |
| both-sides | uniform | 24.6 (24.6) | 4.2 (4.2) | 45.2 (45.2) | 12.5 (12.5) | 1.98 | 3.63 |
| both-sides | skewed | 18.5 (18.5) | 7.7 (7.7) | 44.9 (44.9) | 13.2 (13.2) | 1.40 | 3.41 |
| both-sides | miss | 30.8 (30.8) | 7.7 (7.7) | 39.2 (39.2) | 107.6 (107.6) | 0.29 | 0.36 |
| shared-ports | uniform | 5.2 (5.2) | 0.9 (0.9) | 13.1 (13.1) | 15.6 (15.6) | 0.33 | 0.84 |
| shared-ports | skewed | 3.7 (3.7) | 0.9 (0.9) | 11.4 (11.4) | 15.8 (15.8) | 0.24 | 0.72 |
| shared-ports | miss | 2.8 (2.8) | 0.5 (0.5) | 5.9 (5.9) | 35.3 (35.3) | 0.08 | 0.17 |
| port-ranges | uniform | 7.5 (7.5) | 1.3 (1.3) | 14.0 (14.0) | 22.2 (22.2) | 0.34 | 0.63 |
| port-ranges | skewed | 7.4 (7.4) | 1.9 (1.9) | 14.2 (14.2) | 28.8 (28.8) | 0.26 | 0.49 |
| port-ranges | miss | 3.7 (3.7) | 0.8 (0.8) | 7.5 (7.5) | 101.4 (101.4) | 0.04 | 0.07 |
| one-port | uniform | 0.0 (0.0) | 0.0 (0.0) | 0.1 (0.1) | 13.5 (13.5) | 0.00 | 0.01 |
| one-port | skewed | 0.0 (0.0) | 0.0 (0.0) | 0.1 (0.1) | 11.9 (11.9) | 0.00 | 0.01 |
| one-port | miss | 0.0 (0.0) | 0.0 (0.0) | 0.1 (0.1) | 30.6 (30.6) | 0.00 | 0.00 |

The rate goal holds for IPv4 with ten sets and one candidate per packet. It is missed when the sets exceed the cache (`many-sets` has 50 million
members), and when a packet needs several searches. With full sets, no case reaches twice the rate that `rte_acl` has with sets 500 times smaller.

On an idle Zen 3 machine, three runs of `measure_sets SHAPE --seed 5` with full sets gave, over the three kinds of traffic: `few-sets` 13.8 to 31.2,
`prefixes` 14.0 to 29.0, `both-sides` 10.1 to 24.3, and `shared-ports` 2.2 to 4.2.

## Policies without sets

`bench classify` on the uniform traces of `generate.py --seed 9 --header-count 65536`, three builds alternating on an idle Zen 3 machine.
Geometric means of four runs, in millions of packets per second:

| Cases | `baseline` | 6bbaf7d | 0515afb |
|---|---|---|---|
| 8 small | 24.5, 23.6, 25.1, 24.7 | 81.2, 71.6, 80.7, 80.7 | 81.4, 78.3, 81.6, 80.0 |
| 13 large | 13.7, 12.9, 13.7, 13.7 | 42.0, 37.9, 39.0, 41.2 | 42.5, 39.1, 42.0, 41.5 |
| 12 hostile | 10.5, 10.2, 10.6, 10.5 | 35.8, 36.2, 37.9, 37.1 | 37.3, 36.6, 38.1, 36.6 |

## Hash tables and filters

A tree search is three or four dependent cache misses, once per candidate. The variants below ran alternately on a machine whose caches other programs
had filled: a random read in 8 MB had a latency of 190 ns and a throughput of one per 9 to 11 ns, with or without huge pages. Runs differed by up to 2x, so these
are ratios to the tree in the same call, over the three kinds of traffic, and only large differences count.

| Variant | `few-sets` | `shared-ports` | Decision |
|---|---|---|---|
| A hash table with 15 whole addresses per cache line, 8 bytes per member | 0.8 to 1.6 | 1.0 to 2.0 | Kept |
| One-byte tags and an array of addresses instead | 0.9 to 1.1 | 1.1 to 1.6 | Not kept: a match costs two misses |
| The table, and a Bloom filter read directly for every candidate | Not used | 0.5 to 0.6 | The loads filled the reorder buffer: 45 ns each |
| The filter words of 256 candidates prefetched first | Not used | 1.1 to 2.4 | Kept |
| Candidates listed in a pass of their own, without unpredictable branches | Not used | 0.8 to 0.9 of the previous row, with sets of 100 and 2,000 | Not kept |

Copying a table for each version would make an edit linear in the set. So the versions share one, and an edit only sets a stale flag and filter bits, which
is correct for older versions too. A rebuild after edits of 1/256 of the members keeps the mean cost constant, and the limit of 131,072 addresses bounds its delay.

On an idle machine, 46e4c2c and then 338107c, three alternating runs of `measure_sets SHAPE --seed 7`. Medians in millions of packets per second:

| Shape | Uniform | Skewed | Misses |
|---|---|---|---|
| `few-sets` | 28.8, 48.2 | 30.3, 50.7 | 24.5, 47.0 |
| `few-sets`, IPv6 | 6.7, 24.4 | 9.3, 27.5 | 8.0, 33.1 |
| `prefixes`, which has no table | 27.6, 26.2 | 28.3, 25.3 | 23.1, 23.0 |
| `both-sides` | 17.4, 34.5 | 18.5, 35.2 | 23.7, 47.8 |
| `many-sets` | 11.5, 26.7 | 13.1, 30.6 | 9.9, 24.1 |
| `shared-ports` | 4.0, 5.5 | 4.6, 6.2 | 2.3, 6.1 |
| `shared-ports`, IPv6 | 1.2, 4.2 | 1.4, 5.2 | 0.6, 5.6 |
| `shared-ports`, sets of 100 | 6.2, 10.0 | 9.9, 10.1 | 6.2, 10.6 |
| `port-ranges` | 5.3, 4.0 | 4.6, 5.6 | 3.2, 4.4 |
| `port-ranges`, sets of 100 | 9.7, 6.2 | 9.8, 6.4 | 4.9, 6.2 |
| `one-port` | 0.031, 0.040 | 0.039, 0.037 | 0.017, 0.036 |

The filter is a trade: it reads every candidate, also those after the match, so matches in `port-ranges` lose up to 35%. It was kept because misses, which a flood
consists of, were the slowest case. A candidate still costs about 9 ns when all sets are cached, in 55 instructions with six dependent loads, and 16 ns with sets of
50,000. So ten candidates stay below 10M packets/s. Only one map from an address to all its sets removes that cost: see [set-index.md](set-index.md).

Without sets, `bench classify` on eight small and eight large cases, alternating with 6bbaf7d. Geometric means of three runs: small 62.6, 62.0, 63.0 against
62.5, 63.2, 62.7; large 20.5, 19.8, 19.6 against 20.5, 19.7, 19.1.
