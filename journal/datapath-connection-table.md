# The connection table and the packet loop

## Problem

One core must filter 10M packets/s over 1M connections in 20 VMs. That is 100 ns per packet, while one cache miss with a
nested page walk costs about as much. The table must also be exported while workers use it, in time proportional to
what changed, and must evict without touching established entries.

## Design

- **One lock per VM, taken once per batch.** A port's frames arrive in batches of one VM on one worker, so the lock is
  uncontended and everything behind it is plain Rust. A lock-free table would let one VM use several workers, which a
  port that spends its time in system calls cannot exploit. Not built.
- **Entries in a dense array, found through a bucket index.** Entries inside the hash table would save one miss. Stable
  indexes were worth more: the changed and the evictable entries are bitmaps, an export is a cursor that can release
  the lock between chunks, and growth rebuilds only the index. hashbrown has no prefetch call, so the index is our own.
- **One 64-byte entry for both families.** A 32-byte IPv4 entry is still one cache line per packet, and would need two
  tables that share one limit.
- **Stages over the whole batch:** parse and prefetch buckets, read buckets and prefetch entries, verify, update.

## What each change gains

Each row removes one thing from the same commit. Established IPv4 traffic, M packets/s, variants alternating. The host
disturbed the last three runs, so the gain comes from the medians of the first three.

| Variant | Runs 1 to 3 | Runs 4 to 6 | Gain from what was removed |
|---|---|---|---|
| Complete | 15.8, 15.5, 16.9 | 16.1, 11.6, 12.5 | |
| Batches of 8 instead of 64 | 8.9, 8.8, 9.3 | 6.4, 7.4, 9.2 | 77% |
| No prefetch | 10.0, 9.4, 10.4 | 6.0, 9.1, 10.2 | 58% |
| Source check through `IpNet::contains` instead of a mask | 14.4, 14.2, 15.5 | 13.3, 10.1, 15.8 | 10% |
| One parser loop for both families | 14.7, 14.1, 15.0 | 9.3, 9.5, 15.0 | 7% |
| No huge pages | 14.8, 14.1, 15.9 | 10.7, 11.9, 15.0 | 7% |
| Buckets prefetched inside the parser loop | 16.0, 16.0, 16.4 | 11.3, 11.4, 16.6 | None |

Huge pages also cut the import of 100,000 connections from 25.6 to 5.4 ms: it was mostly page faults. They start at
16,384 connections, so that small VMs stay small.

## Wrong guesses

- The profile put 11% of all samples on the instruction after the bucket prefetch, so the prefetch moved to a tight
  loop to overlap its page walks. The samples moved with it and the rate did not change (last row).
- The first version advised huge pages only past the first 2 MiB of each array. A VM with 50,000 connections has 3.2 MiB
  of entries and 0.5 MiB of index, so almost nothing got them.
- For a key without a matching tag, the guess was whatever entry the bucket's last slot named, and prefetching it wasted
  a miss on every new connection. It is now entry 0.

## Resets

The first version accepted a remote RST within 128 KiB of the VM's last acknowledgement, trusting the VM's challenge ACK
to restore the entry. But a VM ignores an RST outside its own window, which may be smaller, so about 33,000 blind
segments could have aged out an idle connection. Ignoring resets altogether would keep aborted connections for five days
in entries that cannot be evicted. The entry now follows in-order data, and needs the exact sequence number.

## Export

Marking an entry on every packet would put every active connection into the handoff. It is marked when its state
changes, or when its expiry crosses a multiple of about a sixteenth of its timeout; the export rounds the expiry up to
that multiple. An exported entry that closes and is then evicted leaves a removal record, or the target would keep it as
established.

## Hit counters

Counting every packet would need a counter reference in each entry and a third miss, so a hit is a decision. The cost
shows only when every packet is a new connection.

| Counter | Cost |
|---|---|
| hashbrown map by rule fingerprint | About 25% of profile samples |
| Own table by fingerprint, prefetched | About 12% of samples; 5.1, 4.8, 5.4 M packets/s against 6.1, 6.0, 6.4 without counters |
| Dense `u32` array by classifier token, moved to fingerprints when the index changes (chosen) | About 4% of samples |

Sampling under load would be cheaper still, but a rule that is rarely used could then show zero hits and be deleted.

## The loss after 6bbaf7d

`bench pipeline` had fallen to 84 to 89% of 6bbaf7d's rate. Profiles showed no single cause:

- Parsing grew by 10 to 15% relative to unchanged code. The new ingress address checks were the first guess, but switching them off gained 0 to 2%.
- A UDP connection now becomes established 2 s after its first reply, and takes a slower path until then. `update_entry` alone has about 3% of
  the samples early in a run. A 2 s measurement mostly lies in that period.

About 60% of `track_packets` was waiting for the first bucket and the first entry, in both builds: each prefetch loop ended long before its loads did.
The variants below were switched inside one process every 15 ms, 80 times each, on a busy Zen 5 machine. Figures are medians of the paired ratios.
An earlier comparison of whole runs had found no gain from the first row.

| Variant | `steady` | `new-connections` |
|---|---|---|
| A: prefetch the bucket inside the parser loop | 1.15 | 1.06 |
| B: prefetch each entry as soon as its bucket is read | 1.12 | 1.00 |
| C: prefetch the overflow bucket of an absent key | 1.00 | 0.98 |
| D: prefetch hit counters, and count after the insertions | 0.99 | 1.00 |
| A and B | 1.24 | 1.07 |
| A to D (chosen) | 1.27 | 1.13 |
| Hash in the prefetch loop instead of A | 1.06 | 1.01 |
| The same with B to D | 1.19 | 1.04 |
| No change, as a control | 1.02 | 0.99 |

Against 6bbaf7d, the result depends on the machine or the method. With both workers sharing one core of the busy Zen 5 machine for 8 s, `steady` had
1.16, 1.15 and 1.11 times its rate. On an idle Zen 3 machine, in alternating runs of 2 s (`--repeats 1 --duration-ms 2000 --seed 7`), a loss remains:

| M packets/s | `baseline` | 6bbaf7d | 0515afb | Ratio of medians |
|---|---|---|---|---|
| `steady`, IPv4 | 10.5, 11.2, 10.7, 11.4 | 16.2, 14.1, 15.4, 16.0 | 15.2, 12.0, 12.5, 14.9 | 0.87 |
| `steady`, IPv6 | 10.6, 10.8, 9.3, 10.4 | 16.0, 13.5, 15.0, 13.9 | 13.3, 13.6, 14.2, 13.7 | 0.94 |
| `new-connections` | 3.1, 3.1, 3.4, 3.3 | 5.9, 5.6, 6.1, 5.8 | 5.9, 5.6, 5.8, 5.2 | 0.97 |
| `steady`, IPv4, 9 s runs, at f3128b7 | | 15.2, 13.9, 16.1 | 13.6, 15.3, 15.7 | 1.01 |
| `steady`, IPv6, 9 s runs, at f3128b7 | | 14.9, 15.5, 15.9 | 13.9, 14.3, 13.7 | 0.90 |

In the 9 s runs, `AnonHugePages` was 40 MiB against 6bbaf7d's 120 MiB. That looked like a loss of huge pages, but the kernel counts a tmpfs
file's under another name: `ShmemPmdMapped` is 80 MiB, which is every entry array.

At 23d1d3f on the busy Zen 5 machine, alternating 4 s runs gave 12.1, 12.4 and 12.8 against 6bbaf7d's 12.9, 13.4 and 13.6, and for IPv6 12.2, 11.7 and 11.6 against 12.9,
12.8 and 11.8. With both builds sharing one core for 9 s, and the newer built without link-time optimization, the ratios were 1.00, 0.87 and 0.95, and for IPv6 1.02,
0.98 and 1.02. So a loss of up to 9% remains. The longer parser and the 2 s before a UDP flow is established are its known parts; no further variant was tried.

## Winning back the established path

Three alternating runs on a busy machine had shown established connections 7% to 9% slower than in 6bbaf7d. The machine has no hardware counters, and one binary's
rate differs by 20% between processes. Both builds had all 120 MiB of their tables in huge pages. Seven more alternating runs gave means of 18.6M packets/s for 6bbaf7d and
18.3M for 4a7eb26, so much of that loss was probably noise.

The variants were therefore switched inside one process, every 50 ms, 25 times each. Two copies of one variant then differed by about 1%. Median ratios, per process:

| Variant | IPv4 | IPv6 | New connections | Kept |
|---|---|---|---|---|
| Entries prefetched in a loop of their own | 0.99, 0.97 | 0.99 | 0.98 | No |
| A guess without branches, and a prefetch of the second matching tag | 0.99, 0.97 | 0.98 | 0.96 | No |
| Buckets prefetched in groups of 16 | 1.02, 1.01 | 1.02 | 1.00 | In groups of 8 |
| F: a current entry is updated in the pass that verifies it | 1.04, 1.01 | 1.05 | 0.99 | Yes |
| A parser per protocol, with groups of 16, and a cold path for other protocols | 0.95, 0.97 | 0.98 | 0.98 | No: the datagram and the context went through the stack |
| F, and that parser without the cold path, with the address check outside the context | 1.06, 1.06 | 1.03 | 1.01 | |
| The same in groups of 8 | 1.07, 1.06 | 1.08 | 1.02 | Yes |

About 15% of the worker's samples remain on the two prefetch instructions, which probably wait for nested page walks.

With the release profile, three builds sharing one core at the same time, in M packets/s: 6bbaf7d 6.30, 6.21, 5.49, 5.63, 4.80; 4a7eb26 6.36, 6.50, 5.39, 5.43, 4.87;
5bedb26 6.56, 6.82, 5.80, 5.92, 5.14. For IPv6, four such runs of the first build with these changes gave 1.08, 1.07, 0.96 and 1.06 times the rate of 6bbaf7d.
