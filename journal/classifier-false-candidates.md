# False candidates and cell searches in large remainders

## Problem

Rules built against the bound ran at 1.3 million packets/s (Mpps) with AVX-512, and 0.7 with AVX2 or IPv6; the goal is 1. Counters showed 39 groups
and 150 to 300 block checks per packet. A check reads 3 cache lines for IPv4 and 6 for IPv6, and doubles in length with each narrower instruction set.
Some hostile sets were also slower than `rte_acl`. The method is that of `classifier-check-loop.md`.

## A wrong measurement

`prefix-midpoint` was recorded at 4.5 Mpps, under the goal of 5, and `port-stripes` at 7.5. Run alone, the same program gave 9 and 25.
`compare.py` left an `rte_acl` build running after its timeout, on the core that it measured. It now ends that process first.

## Options for the worst case

| Option | Cost per packet at 20,000 rules | Result |
|---|---|---|
| Exact two-level rows: a cell, then a rank in it | 6 rows per field, so about 1,000 lines | Estimated only: no better |
| Check single rules from a second, row-major copy | One line per candidate, 32 more bytes per rule | Not built |
| List each cell's inner endpoints, compare them with the packet 16 at a time, and clear the rules' bits | 4 instructions per candidate, consecutive memory, up to 48 bytes per rule | Kept |

A packet does this only after 15 false candidates, so ordinary hostile traffic does not pay for it.

| Step, ratio to before | AVX-512 | AVX2 | IPv6 |
|---|---|---|---|
| Filter and clear one field at a time | 1.06 | 1.35 | 1.54 |
| Find all cells, filter all fields into one list, then clear | 1.82 | 1.73 | 2.08 |

The first form had ten unpredictable loop exits, each before a cache miss.

## Other changes

| Change | Gain by itself | Loss |
|---|---|---|
| Cut on both sides of a gap wider than an eighth of the field | `prefix-midpoint` misses 1.35 | 16 of the 512 cells |
| 256 cells, not 512, if at most two fields need many | `hot-buckets` 1.12, `sparse-overlap` 1.15; 60 fewer bytes per rule | A new worst case, below |
| A 128 KiB table of each port's cell, in heads and in remainders of 8,192 rules, read without AVX-512 | With AVX2: `midpoint` and `port-overlap` 2.4 / 2.7, six others 1.1 to 1.6 | 13 to 26 bytes per rule on those sets |

256 cells in all four fields would double the worst case. In two fields they allow about as many endpoints as 512 do in four. The generator now has
that attack too (`port-filler`): it was 2.3 Mpps before, and is now as slow as the others, 1.7. Its rule that shadowed the filler would now produce
trailing tables, so 600 identical rules precede it. A counter confirmed 160 to 360 exclusions per packet on the five cases.

## What failed

- **Scanning each packet up to its next candidate before a round of checks**, in up to 8 branch-free sweeps: 0.9 on `port-grid` and `sparse-overlap`, 0.65 on
  `prefix-midpoint` misses. A sweep costs 35 instructions per group, and the loop for one packet 15.
- **Searching cells lane by lane with AVX2**, for the restricted fields only: 0.9 on small sets' misses. Wrong guess: that the emulated byte
  permutation was far slower than that.

## What is left

`hot-buckets` is about as fast as `rte_acl`. A packet scans 3.6 groups of 5 lines each, because the rules of its address pair are spread over all groups.
Ordering a remainder by address pair would make that one group. It was not built: removals and the contested bits rely on the order of precedence.
