# Which entries a full table gives up

Four kinds of dead entry counted as established: connections with one FIN (5 days), single UDP exchanges (180 s, so 1,500 DNS queries a second
filled 262,144 entries), the silent entries of a flood that a rule then denied (5 days), and revoked flows whose dropped retries refreshed them
(forever). The alternatives below were rejected by reasoning, and not built.

## States

A UDP flow becomes a stream by a packet 2 s after its first reply, close to Linux's rule. Counting packets instead would make a resolver's two
queries on one socket, or any short QUIC connection, a stream. The time of the reply is kept in the TCP sequence field, so the entry is still
one cache line and the transfer format is unchanged.

A short timeout for half-closed connections lets a forged FIN do what a forged RST cannot, so a remote FIN must be within 64 KiB of the expected
sequence number. An exact match would miss most real ones: the expected number falls back to the VM's last acknowledgement.

## Order of eviction

- One set of evictable entries lets a SYN flood displace a half-closed download or a flow in its first 2 s.
- Strict priorities starve handshakes: in a table of dead DNS exchanges, the only unanswered entry is the newest SYN.
- **Chosen:** three classes, and the largest gives up an entry. A flood displaces its own kind.

## Revoked entries

An entry is judged at its next packet, so nothing knows that a silent one is revoked. Judging all entries at each change would undo
[the scan](datapath-rejudging.md). A class of revoked entries goes stale when the rule returns, and would evict live connections.

**Chosen:** a full table searches for one when it needs an entry, and judges it under the current rules first. The search visits each entry once
per rule generation, at most 1,024 or 80 µs per batch, with a prime stride so that a block of permitted entries does not delay it.

Shortening a revoked entry's timeout was rejected: an idle connection would die although its rule had returned, and the VM's retransmissions
would pass under an egress rule sooner. Only a new SYN replaces a revoked TCP entry, after 60 s.

## Cost

`bench pipeline`, with the destination check included, as a share of the earlier rate. The machine had a load of 40 to 60 on 32 CPUs. It has no
instruction counters, and Valgrind 3.19 crashes in rustix's vDSO lookup. Separate CPUs gave medians of 90 to 102%, mostly about 94%, with single runs from 10M to 18M packets/s, so
the builds' workers share one CPU for 15 s. Each figure is the median and range of five such runs, with the datapath in one codegen unit.

| Build | `steady` | `steady --ipv6` | `new-connections` |
|---|---|---|---|
| The earlier build against itself | 100% (94-102) | 101% (99-102) | 100% (91-106) |
| **Current** | 98% (95-102) | 100% (98-121) | 105% (88-150) |
| Rare cases out of line, MACs compared as integers | 100% (90-101) | 100% (96-107) | 95% (87-99) |

The last row's changes were measured only together, gained nothing beyond the method's error, and were dropped.

## Prefetching the record of evicted flows

The record cost about 40% of the rate of new connections. A new UDP flow made four lookups in maps of 96-byte ranges and two dependent ones in the Bloom filter, and its victim as many again, none of them prefetched.

The filter now comes first, so that 0.1% of the flows reach the ranges. The maps hold only slot indexes. Before it searches the policies, a batch prefetches the filter's index for its own flows and for its probable victims,
and afterwards their blocks. Queueing the evictions until the end of the batch was rejected: a crash between an entry's removal and its record would lose the gap.

`bench pipeline --scenario new-connections` gave 1.29, 1.12 and 1.18M packets/s before, and 1.23, 1.33 and 1.27M after, alternately on a busy machine. That build had no inlining between codegen units, which
dominates its profile, so the gain of the release build is not known. The record's functions still have about 20% of the samples there.
