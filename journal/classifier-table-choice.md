# Fewer probes on the sets that lose to `rte_acl`

## Problem

Two large sets stayed under 2x `rte_acl` after the loops were shortened. Counters, per packet:

| Set | Ratio before | Tables | Probes | Searches the remainder | Remainder rules | Groups, checks there |
|---|---|---|---|---|---|---|
| Security group, uniform | 0.9 | 3 | 2.0 | 85% | 203 | exact |
| `acl2_100k`, misses | 1.2 | 15 | 2.0 | 78% | 6,212 | 6.0, 2.2 |

In the first, early wide rules take most packets, and 84% of the rules can never match, yet they fill the tables. In the second, the tables ran out.
The method is that of `classifier-check-loop.md`.

## Options

| Option | How it was measured | Result | Kept |
|---|---|---|---|
| Replicate a prefix up to 4 times to fit a longer mask | Expanded rule files | Security group 1.0; blocklist 1.08, with 6% more rules; `acl1_10k` 1.0, `ipc1_10k` 1.05 and the `acl2` sample 1.1, with 50 to 100% more | No |
| Drop wholly shadowed rules | Filtered rule file | Security group 1.5 to 1.8 | No: removing a shadowing rule would need a build |
| Skip slots whose best rule follows the match | Estimated | 2 probes become 0.8, for a third of each slot's filter | No |
| A decision tree | Estimated | One check after 4 or 5 dependent reads, so up to 2x, but leaves must copy rules: the replication above already exceeds 48 bytes on two sets | No |
| Trailing tables | Built | Security groups of five seeds: 1.2 to 1.4 on both traces | Yes |
| Slots of two blocks | Built | Below | Above 32,768 rules |

## Trailing tables

The build already scanned the rules with 32 sample packets. If 31 match within the first half, the rules up to there get tables of their own, and
the others get tables that a packet searches only if no earlier rule matched. This needs no test for shadowing, and stays correct when any rule is removed.

- Choosing the leading tables with samples of all rules, not only the leading ones, and counting three quarters of a remainder's cost, raised the gain to
  1.3 to 2.0. The model had added up to three tables to avoid a remainder that the trailing rules needed anyway.
- Blocklists with an early catch-all rule gained 1.3 and 2.0.
- Leaving 3 samples unmatched, not 1, made no difference.
- The cost: a packet that no leading rule matches searches about twice as many tables, and so does a packet in a batch of mixed policies.
- The first test passed with the precedence limit moved by 800 rules, and with a patch that left its table trailing. It now has a wide rule in the
  remainder that competes with trailing rules, and both mutations fail it.

## Slots of two blocks

`classifier-remainder.md` found no gain on average. By set, uniform / misses:

| Set | All tables | From the sixth table | Remainder rules | Build time |
|---|---|---|---|---|
| `acl2_100k` | 1.04 / 1.65 | 1.09 / 1.36 | 5,689 → 1,461 | 0.84 |
| `fw1_100k` | 1.00 / 1.16 | 1.01 / 1.08 | 1,212 → 507 | 0.92 |
| `acl2` sample | 0.99 / 1.04 | 0.94 / 0.99 | | 0.83 |
| `acl1_10k` | 0.73 / 1.14 | 0.97 / 0.93 | | 0.71 |

So only large parts get them. `ipc1_100k`, which has two tables, loses 3%. Half as much memory again for the remainder's rows did nothing for `acl2_100k`.

## All changes together

Seed 5 was held back. Against `6bc80b3` in one program, the eight small sets gained 1.1 to 1.5 (one miss trace 1.0), seven 20,000-rule sets 1.18 / 1.15, the
security group among them 1.62 / 1.51, and 40 interleaved policies 1.01 / 1.09. Builds took 0.94 to 1.10 of the time at 800 rules, and 0.78 at 20,000. The
1.10 is `acl3_1k`, which now gets a remainder and grows from 32 to 46 bytes per rule. One-rule changes cost the same.

On an idle Zen 3 (AVX2 only, seed 7, medians of three alternating runs, uniform trace), in Mpps:

| Set | Before | After | `rte_acl` | Build before, ms | After |
|---|---|---|---|---|---|
| `acl1_1k` | 46.5 | 62.6 | 36.6 | 0.45 | 0.50 |
| Small security group | 50.8 | 67.9 | 46.0 | 0.23 | 0.21 |
| `acl1_10k` | 47.6 | 55.4 | 20.5 | 5.7 | 3.6 |
| Blocklist | 45.8 | 55.5 | 29.1 | 9.5 | 3.9 |
| Microsegment | 36.9 | 42.6 | 14.1 | 9.3 | 5.5 |
| Security group | 24.2 | 37.1 | 35.4 | 6.7 | 5.2 |
| `midpoint` | 40.0 | 98.3 | 64.2 | 9.3 | 7.2 |
| `hot-buckets` | 13.6 | 17.0 | 18.4 | 12.8 | 8.7 |
| Worst case, IPv4 | 0.86 | 1.6 | | | |
| Worst case, IPv6 | 0.31 | 1.1 | | | |

The small builds there are single cold builds, which vary by 30%. The security group still needs the search of a remainder's cells, which is several times
slower without AVX-512. Its remainder is too small to afford a port table.
