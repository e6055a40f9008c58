# The layout and the batch lookup of the classifier

## Problem

The goal is twice the rate of DPDK's `rte_acl`, at 48 bytes per rule. The first implementation (commit `c33b49d`) hashed
one packet for 16 tables per vector, and checked blocks of 8 rules with 256-bit vectors. It was correct, and slower than
`rte_acl` on about half of the large sets and on most small ones: 20 against 43 million packets/s
(Mpps) on `acl1_10k`. `rte_acl` was also faster than expected. On Zen 5 it reaches 60 to 75 Mpps whenever its tries fit
the cache, and 130 when rules use only ports, because it drops fields that no rule restricts.

Counting probes showed why. On ClassBench sets a packet checked 4 to 7 blocks at about 60 instructions each. Half of
those checks were in tables with almost empty masks, which hold a few percent of the rules and which every packet hits.

## Roofline

Twice `rte_acl` is 90 Mpps or more, so about 37 cycles at 3.3 GHz, or 150 instructions. The stages cost:

| Stage | Instructions per packet |
|---|---|
| Copy and transpose the key, write the outcome | 16 |
| Each table: hash, read the slot, filter | 6 |
| Each block check | 29 |
| Each match | 22 |
| Remainder: five cell searches, one intersection | about 45, plus a check and a match |

So the budget allows about three block checks. The lookup is bound by instruction count until the index leaves the
second-level cache: a busy sibling hardware thread halves its rate.

## Changes

The machine was shared, and single runs varied by up to 2x. Each row compares two builds that ran alternately. Figures
are geometric means in Mpps over the groups of `benchmarks/classifier`, for the uniform trace / the miss trace.

| Change | 800 rules | 10,000 to 100,000 | Hostile | 40 policies |
|---|---|---|---|---|
| 1. New block, one-policy path, cost model, contested bit | 26 / 28 → 56 / 59 | 11 / 15 → 30 / 29 | 10 / 13 → 29 / 31 | 18 / 24 → 19 / 13 |
| 2. Remainder candidates are checked as probes | 59 / 65 → 82 / 84 | 35 / 31 → 40 / 39 | 30 / 33 → 37 / 39 | 19 / 12 → 20 / 14 |
| 3. Flat remainder, cursors in vectors, slots sized by keys | 121 / 116 → 119 / 119 | 63 / 59 → 59 / 64 | 48 / 55 → 51 / 59 | 33 / 25 → 41 / 27 |
| 4. No block check when the rows are exact | 80 / 82 → 86 / 87 | 42 / 47 → 45 / 50 | unchanged | does not apply |
| 5. Read 4 slots, not 8, unless a part has more tables; remainder cost 16 → 20 | 125 / 139 → 132 / 141 | | | 27 / 32 → 27 / 36 |
| 6. Two branches on match or miss made arithmetic | | | | 40 / 24 → 42 / 31 |

A seventh change compares the rules of a table that hashes nothing, such as the overlay, one at a time with 16 packets. It
affects only parts that have such a table: 100 / 102 → 124 / 130 on the large blocklist, and 111 / 162 → 134 / 220 on the small
security group.

Row 2 is overstated: its second figure is the best pass and its first the median. The parts of rows 1 and 3 depend on each
other and were not timed separately. What row 1 contains:

- **One 64-bit lane per rule.** Source and destination share a vector, and so do all four port bounds, because the upper
  bounds are stored complemented. The host bit counts sit where a variable shift reads them, which splits the priority
  around one of them. The protocol is a Berger code, so "equal or any" is one AND. A check went from about 60 to 29
  instructions.
- **Sixteen packets per vector** when consecutive lookups share a policy. A table then costs 6 instructions per packet,
  against about 60 for all tables in the mixed path. Cell searches become byte permutations, 2 to 4 instructions per
  packet and field, against 14. The two paths share the hash, the probe list and the remainder rounds.
- **The remainder replaces the coarse tables** (see `classifier-remainder.md`). This made mixed batches slower on misses,
  where cells are searched one packet at a time. Rows 3, 5 and 6 won that back.

## What failed

- **Scalar work lists in the remainder.** Per-packet cursors with branch-free appends compiled to 60 instructions per
  scan and 80 per check, with spills. Row 2 reuses the probe loop, and row 3 moves the bookkeeping into vectors.
- **Unrolling the detection of runs by 8**: 82 / 93 → 80 / 82 on small sets. Removed.
- **Ten batched rounds instead of four** before packets finish one by one: no gain on any hostile set.
- **Wrong guess: speculative store bypass is disabled in this VM**, which would serialize stores to computed addresses.
  A microbenchmark showed no difference. The slow loops were simply long, on a busy core.
- **The benchmark's own copy of keys** stalls on memory for about 10% of the time. A software prefetch there gave
  80 / 82 → 91 / 91, and copying 256 keys at a time lost 10%. Neither is used: the prefetch would speed up the benchmark
  and not the product.
- **Keeping the recent changes as decoded rules** instead of reference-counted deltas, to save atomic updates on a cold
  cache: 8.3 µs per change either way. Removed.
- **Tuning on one machine.** On a second, slower EPYC, where AVX-512 gains little over AVX2, the ratio for 800 rules fell from
  1.9 to 1.5 and the worst case from 1.3 to 0.6 Mpps. The first implementation was still about half as fast there (16.5 against
  35.1 on `acl1_1k`, 12.8 against 26.8 on `acl1_10k`). The cause was not examined; a 256-bit vector unit would explain it.

## Not built

- **Skipping later tables after a match.** A table's best priority is useless for this, because rules that overflow a slot
  of the first table keep their early priority. A per-rule flag seemed to be invalidated by every added rule.
  That was wrong: see `classifier-early-exit.md`.
- **Replicating rules over several slots**, or decision trees. They would help the sets on which `rte_acl` still wins,
  but make changes touch many blocks.
- **A seeded hash.** A slot holds at most one block after a build, so chosen collisions only move rules to the remainder,
  whose cost is bounded. Builds stay deterministic.
