# Ending a lookup early, and which rules a packet can skip

## Problem

At commit `1e7611e` the classifier reached 3.3x `rte_acl` on large sets (goal 4x) and 1.9x on 800 rules (goal 2x), and lost
on sets whose early rules shadow the others. Counting probes and profiling showed three causes:

- Every packet searched every table: 3 block checks on `acl1_10k` and 7.5 on the `acl2` sample.
- A remainder searched the cells of all 64 packets, even for one contested packet.
- The remainders of 800-rule ClassBench sets (264 to 354 rules) could not afford exact rows.

No single loop dominated. With one table, block checks took about 30% of the time, recording matches 15% and copying keys 15%.

## Method

Separate runs on the shared machine varied by 2x, which hid every gain. Both versions were therefore linked into one
program and alternated every few milliseconds, with equal results asserted. A figure is the median ratio of those pairs, for the
uniform trace / the miss trace, on seed 1. Unchanged code gives 0.95 to 1.05.

## Changes kept

Each row is measured against the row before it.

| Change | Gain | Loss |
|---|---|---|
| 1. Fewer than 12 contested packets find their cells one by one; exact rows merge without a branch | Large sets 1.04 / 1.05 | |
| 2. Deferred tables | Large sets 1.11 / 0.95; `acl2` sample 1.59, `acl1_10k` and `ipc1_10k` 1.29 (uniform) | Builds with deferred tables take 15 to 45% longer |
| 3. A head remainder of 248 rules | `midpoint` 1.29, `port-overlap` 1.43 (uniform) | 0.87 and 0.92 on misses, until row 6 |
| 4. Rows packed to their length, cuts counted in the budget | `fw1_1k` 1.03 / 1.18 | Small ClassBench sets 0.98 / 0.99 overall: rows straddle cache lines |
| 5. With row 4, 12 cycles in the cost model for inexact rows, and no scan of vacant lanes | `fw1_1k` 1.09 / 1.52, `acl1_1k` 0.94 / 1.24, 40 policies 1.07 / 1.06 | `ipc1_1k` 0.87 / 1.09 |
| 6. Skip a remainder whose rules all have another protocol | On misses, `midpoint` 1.41, `port-overlap` 1.33, `sparse-overlap` 2.06 (seed 3) | |
| 7. One comparison per row bounds check | Small ClassBench sets 1.03 / 1.05 | Worst case 0.8, until the key was passed by value |
| 8. With row 7, read the next group's rows before checking candidates | Worst case 1.33 | Other large remainders 0.90 to 1.0 |

Together, on seed 3: large sets 1.20 / 1.05, 800 rules 1.03 / 1.11, 40 policies 1.08 / 1.14, hostile sets 1.06 / 1.07, worst
case 1.22. A one-rule change costs the same (3.0 to 3.3 µs at 20,000 rules). Peak build memory with deferred tables rose from 80 to
113 bytes per rule. Seed 3 was held back, except that it showed a head losing 25% on `diagonal` misses. The
threshold for a head then went from 56 to 62 of 64 samples.

**Deferred tables** were first rejected because added rules would invalidate per-rule flags. They do not if the flag speaks only
of rules that the build placed: a table that receives a rule is searched for every packet from then on. The flags come
from a temporary coarse remainder of the deferred rules, so no second overlap test exists.

## What failed

- **Deferring whenever the model saves 4 cycles**: 0.95 / 0.86 on small sets. The second pass costs about 5 cycles per
  packet in stalls and mispredicted loop exits. The threshold is 12.
- **Listing the candidates of 8 groups, then checking them in one loop**: 0.85 on the worst case, 0.73 with AVX2, and
  0.5 to 0.8 on most large remainders.
- **Longer masks**, by counting only 3 or 5 rules per bucket, or later ones with less weight: up to 1.2 on `acl2`, 0.75 to 0.9 on
  security groups and blocklists, 1.02 overall.
- **More slots** (8 per key, or 2.5 per rule): no gain.
- **A remainder cost of 10 cycles**: 0.82 / 0.75 on the large blocklist.

## Measured and not built

- **Dropping wholly shadowed rules.** Only 3,203 of the large security group's 20,000 rules are unshadowed, and 592 of
  `midpoint`'s. A quadratic prototype with a larger row budget gave 1.55 / 1.38 on the security group, 1.0 to 1.5 on five hostile sets and
  1.0 to 1.2 on the blocklist and microsegment sets. That leaves the security group under 2x. Removing a shadowing rule would cost a whole build, or every part would need a
  second, complete index. The head remainder gains as much on `midpoint` and `port-overlap` with neither.
- **Exact rows beyond the memory budget**: 1.07 to 1.25 / 1.29 to 1.80 on three small ClassBench sets, at 62 to 82 bytes per rule.
- **Omitting the guard of shifts by 32** in the block check: at most 3%, but it relies on what one instruction set does.

Rule replication and direct port tables were tried later: see `classifier-table-choice.md` and `classifier-false-candidates.md`.

## The slower machine

An idle, slower EPYC, on which AVX-512 gains little over AVX2, measured commit `1e7611e` only: 3.3x on large sets (lowest 0.62x),
1.5x on 800 rules, 4.6x on 40 policies, hostile sets at 3.8 Mpps and 0.47x or more, and 0.6 to 0.8 Mpps on the worst case.
