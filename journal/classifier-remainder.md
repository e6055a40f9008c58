# Which rules go to hash tables, and how the others are bounded

## Problem

Hash tables suit rules that fix many leading bits. Wide rules need tables with short masks, which every packet hits, and
rules that differ only in overlapping ranges fit no table. The first implementation (commit `c33b49d`) added tables until
they held every rule, and used its bitmap remainder only as a last resort. It took 16 tables and 20 block checks per
packet for small port rectangles (4 million packets/s, Mpps, against 24 for `rte_acl`), and 5 to 7 checks on ClassBench.

## Choice

The build adds tables greedily and keeps the prefix with the lowest estimated cost: 2 cycles per table, 6 per block check
of a sample packet, and for a remainder 20 plus 14 per 512 rules. Most sets end with one to five tables and a remainder
of a few hundred wide rules. Three additions make that remainder cheap:

- **The contested bit.** The build uses the bitmaps to find table rules that no better remainder rule overlaps. A match on
  such a rule ends the lookup. Changes never add to a remainder, so the bit stays valid.
- **Pair summaries.** A summary per field was useless on random rules: every cell has a rule in every group of 512. One per
  pair of cells leaves 2 or 3 of 40 groups open for port rectangles.
- **Sampled scan depth**, so that a set whose early rules shadow the others gets no tables at all.

## Options measured

Each changed one setting, in one alternating run on a shared machine (about 5% noise on the means). Geometric means in
Mpps, uniform trace / miss trace. The base had 14 cycles per remainder and 12 per group.

| Setting | 800 rules | 10,000 to 100,000 | Hostile | 40 policies | Kept |
|---|---|---|---|---|---|
| Base | 110 / 119 | 54 / 53 | 51 / 55 | 39 / 26 | |
| Fill slots by priority, not shortest mask first | 106 / 116 | 51 / 51 | 48 / 52 | 37 / 27 | Yes: builds of large sets are 15% faster |
| One block per slot, not up to two | 107 / 111 | 51 / 55 | 48 / 52 | 37 / 28 | Yes: halves the tables' bound, and simpler |
| 4 cycles per group | 98 / 87 | 54 / 48 | 51 / 59 | 28 / 21 | No |
| 25 cycles per group | 109 / 122 | 51 / 55 | 48 / 51 | 42 / 29 | 14 |
| 25 cycles per remainder | 100 / 124 | 51 / 57 | 51 / 55 | 39 / 33 | 20 |
| 8 cycles per remainder | 112 / 113 | 52 / 56 | 50 / 52 | 38 / 25 | No |
| Rows of at most 32, not 128, bytes per rule | 107 / 116 | 50 / 54 | 51 / 54 | 37 / 26 | No |
| One slot per key, not three | 110 / 120 | 49 / 54 | 49 / 51 | 37 / 28 | No |

Only 4 cycles per group changed much. It showed that port rectangles are faster with no tables (28 / 29 → 45 / 53), since the
model ignored the summaries. The model now counts the rules that share a sample's ports. It does not count those that share
its addresses: realistic sets would qualify, and take 150 bytes per rule.

## The worst case

A candidate is false only if one of its ranges ends inside the packet's cell. With 512 cells, 20,000 rules put at most 78
endpoints inside a cell.

| Version | Attack | False candidates | Mpps, busy core |
|---|---|---|---|
| Every field may have 78 endpoints per cell once the memory budget is spent | 62 boxes, each with 78 false rules per field | 390 | 0.9 to 1.0 |
| A field exceeds 32 only as far as 512 cells require | Filler rules must use up the cells, which leaves fewer boxes | 160 to 328 | 0.8 to 1.9 |

The second costs up to 330 bytes per rule on such sets. Going to 1,024 cells would halve the candidates and double that
memory. It was not tried, because an agent has 8 MiB and a core of its own already meets the goal.

## Removing a rule from a remainder

A row of live rules was the first design. Every intersection and every check then had to read it, which kept the remainder
from sharing the tables' probe loop. A removal now copies the remainder's blocks and vacates a lane: 39 µs at the 99th
percentile for 20,000 rules. The stale bits are false candidates, so 32 removals ask for a rebuild.

## How often to rebuild

Rebuilding after 16 patched blocks plus an eighth of the index rebuilt an 800-rule policy every 37 to 48 changes, which
costs more than the changes themselves. The constant is now 32. A larger one would make each change copy more patched
blocks, and take the index past 48 bytes per rule.
