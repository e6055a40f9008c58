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
- **Stages over the whole batch:** parse, prefetch buckets, prefetch entries, verify, update.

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
