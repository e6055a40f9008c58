# Edits that never need a build, and cheaper builds

## Problem

`apply_delta` refused a delta of over 256 rules, the 121st rule of a slot and the 129th removal from a remainder. The change then waited for a build of the whole
policy. A removal from a remainder also copied all of its blocks, and searched every rule of equal precedence.

## Options

| Option | Result | Kept |
|---|---|---|
| An immutable base with tombstones, and a second index for all additions | On paper: no copy of the slots, but most policies in use have been edited, and each of their lookups would search two indexes | No |
| Patching the tables as before, with an overflow of small remainders that merge geometrically | Lookups in a fresh or lightly edited index are unchanged | Yes |
| Merges without a size limit | On paper: at most 7 remainders, but one edit could merge 100,000 rules in 30 ms | No: at most 2,048 |
| Removal by copying one group of blocks | On paper: 300 scattered removals copy nearly all groups | No |
| Removal by a bitmap, with a second instance of the search that tests it | The common instance has no test. Instructions per lookup: 0.988 to 1.010 of before on 33 sets | Yes |
| Finding the rule to remove by its cells' rows | Independent of how many rules share its precedence | Yes |
| Several slots sharing a patched block | On paper: a quarter of the rebuilds, but more probes take the mispredicted branch to patched blocks | No |
| Reusing the slots of the version before last | On paper: saves the copy (13 µs at 100,000 rules, 1 µs at 20,000) for a fifth more memory | No |

A removal must also succeed once the block numbers run out. It then empties the slot and moves the slot's other rules to the overflow.

The price is paid only while no rebuild finishes. With 100,000 overlapping IPv6 port ranges and edits of 300 rules, the estimated worst lookup grew from 3.0 µs
to 3.5 after one edit, 3.8 after 10, 7.8 after 100 and 20 after 1,000, when an edit took 3.3 ms (p99 9 ms). That rebuild takes 25 to 50 ms of CPU time.

## Patch time

Old and new alternate in one program, because the machine's speed varied by 2x between runs. Three runs, with the rules of `bench fleet`:

| Rules | One rule | 100 rules |
|---|---|---|
| 800 | 0.87 to 0.92 of before | 0.44 to 0.46 |
| 20,000 | 0.83 to 0.86 | 0.37 to 0.40 |

The gain is from hashing a chain once instead of twice, comparing lanes before hashing them, and reusing one buffer. These were not measured separately. A one-rule
patch is mostly the copy of the part, and gained little. A rebuild now waits for the timer until about 500 rules are deferred, not 16, so that a 100-rule
change on many hosts does not start their rebuilds at the same moment.

## Build time

Decoding took 43% of a build of 20,000 rules, two fifths of that for ids that the index never reads, and sorting 16%. Each row adds to the one above, as a ratio to
`6bbaf7d`:

| Change | 800 rules | 20,000 rules | `acl1_1k` | `acl2` sample |
|---|---|---|---|---|
| Fields decoded without ids or branches; radix sort (`radsort`) | 0.73 | 0.56 | 0.84 | 0.86 |
| Decoding and shapes with the CPU's own instruction set; lengths counted once; shapes counted without a scalar tail | 0.63 | 0.50 | 0.78 | 0.81 |
| Skipping a shape whose longer mask already has too many rules in excess | 0.62 | 0.51 | 0.71 | 0.80 |

The last was removed; `1e9af95` has it. It looked exact, but the excess includes hash collisions, so it chose another table on `port-stripes`, where lookups
became 15% slower, for 1% of the build time over all sets. In the end builds take 0.49 to 0.83 of the time on 33 sets, 0.66 on average. Lookups take 0.994 of the
time with AVX-512, 1.008 with AVX2 (up to 1.036 on one trace), and 0.98 in batches of four packets, where single sets scatter from 0.93 to 1.09.
