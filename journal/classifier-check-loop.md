# Shortening the batch lookup

## Problem

At commit `6bc80b3` the classifier reached 1.97x `rte_acl` on 800 rules (goal 2x) and 3.9x on large sets (goal 4x). Sampled profiles
were flat. With one table, the probes took 53%, the caller's copy of the keys 22%, and our copy and transposition 15%.

## Method

Both versions were linked into one program and alternated every few milliseconds, with equal results asserted. A figure is the median
ratio of those pairs, uniform trace / miss trace, on seed 1 unless stated. Unchanged code gives 0.95 to 1.05 per set. The machine (Zen 5) was
busy, so the sibling hardware thread usually was too. Absolute rates varied by 2x.

## Roofline

A C loop with nothing but the block check, 19 instructions, gave these times per probe:

| Loop, ns per probe | 100 blocks | 2,600 blocks | 13,000 blocks |
|---|---|---|---|
| Store the mask of matching lanes | 1.9 | 2.4 | 3.4 |
| Also compress the matching rule's attributes, and store them | 2.1 | 2.7 | 3.9 |
| Also read the attributes with a scalar load in the same loop | 2.8 | 3.6 | 5.3 |
| Read them in a second loop, as before | 3.4 | 3.9 | 5.1 |
| The mask only, prefetching 12 probes ahead | 2.5 | 2.4 | 2.5 |

A slot read took 0.57 ns, or 0.47 with a gather. The ports allow 3 cycles per check, and the loop takes 6 or 7, probably because its chain of
about 35 cycles fills the schedulers. So a packet costs at least about 1.5 ns of fixed work, 0.8 per table, 2.1 to 3.9 per probe and 3.5 for an
exact remainder. The large security group had 3 tables, 2 probes and a remainder: 12 ns, where twice `rte_acl` is 8. No tuning of loops closes that.

## Changes kept

Each figure is the total so far, against `6bc80b3`.

| Change | 800 rules | Large sets | Hostile sets |
|---|---|---|---|
| 1. The check compresses the match out of the block and stores it by table and packet. Vectors take the minimum | 1.13 / 1.01 | 1.06 / 1.01 | 1.09 / 1.06 (three) |
| 2. A probe is two 16-bit loads, and chains are followed only in parts that have one | 1.17 / 1.08 | | |
| 3. `classify_keys` takes a slice of keys, copied with vector loads | 1.24 / 1.18 | | |
| 4. No copy of a full batch, and exact rows give a position in a table of outcomes | 1.34 / 1.34 | 1.18 / 1.19 (three) | `midpoint` 1.63 / 1.45 |
| 5. A hash of 16-bit dot products, 11 operations for 15 | 1.39 / 1.36 | 1.16 / 1.17 (all) | |

- Row 3 also removes a copy from the benchmark, which `rte_acl`'s program never had. The datapath calls the same function, once per direction.
- Row 1 made batches of one packet 0.8x, and of four 0.92x. Merging only one vector for up to eight packets gave 1.1x and 1.05x.
- The transposition built each vector from 16 scalars. Four 16-byte loads gave nothing for IPv4, and **1.4x to 1.8x for IPv6** by itself.
- With AVX2, a remainder finds cells one packet at a time below 48 packets, not 12: about 1.1x on the uniform trace of small sets.
- Two closures in the cost model were compiled without vector instructions. Inlining them made 20,000-rule builds 10 to 35% faster.

## What failed

- **One scalar loop for the check and the minimum**: 1.00 on small sets and 0.94 on large ones, with a third fewer instructions. Wrong guess: that
  only the instruction count matters. Its 11 scalar instructions wait for the vector result.
- **Copying the slice with `memcpy`**: 30% of the time on a one-table set, which cancelled row 3.
- **Gathers for the slots**: no difference.
- **Prefetching blocks**, in a pass or 16 probes ahead: 1.2 on `ipc1_100k`, which already has 10x, and 0.9 to 1.0 on sets that fit the second-level cache.
- **Removing the guard of shifts by 32.** The standard library's intrinsic has the same guard, which the compiler drops only if the result does not
  feed an OR. A saturating addition did remove it, for 1.01.
- **A purely linear hash**: one operation fewer, but `ipc1_100k` grew from 32 to 37 bytes per rule.
- **Copying up to 12 deferred packets one by one** instead of compressing all lanes: 0.98.
- **New constants in the cost model**, one at a time (table 3, probe 4 and 9, deferral 3 and 6, remainder 10 and 14, group 8 and 22, candidate 6):
  none beat the noise. A remainder cost of 13 was committed (`430034a`) and reverted. It made the small security group 1.3x faster, but its build a
  third slower and its index 46 bytes per rule for 31. On a Zen 3, which has no AVX-512, it made the large microsegment set 0.6 to 0.8x.
