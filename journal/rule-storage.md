# How rules are stored

## Problem

Every store node and relay holds 32M rules, within 4 GiB and 2 GiB. Each one-rule change runs `apply_patch` and `compute_delta` on the
leader and on every relay, then `apply_delta` on each agent, so all three are in the acknowledgement latency. Old versions must stay
readable while snapshots and transfers use them. A decoded `Rule` is 80 bytes, which alone is 2.6 GB for the fleet.

## Decision

A rule is a variable-length record with exactly one encoding: 31.0 bytes for a 13-character id, two IPv4 prefixes and a port, or about
1 GB for the fleet. Records are sorted by id and cut into reference-counted chunks of about 4 KiB. A change copies one chunk and the chunk
list. The chunks are also the wire and disk form, so encoding is a copy and decoding is a validating scan (12 ns per rule at 20,000).

Because the encoding is canonical, equality, deltas and digests compare bytes and decode nothing. `compute_delta` skips chunks that two
versions share by pointer.

## Chunk size

`rule_benchmark` with the chunk constants changed, three alternating runs on a loaded 32-core AMD EPYC virtual machine. Cells give the
range of the runs' medians in µs. `apply_delta` was within 13% of `apply_patch` everywhere.

| Chunk | Operation | 800 rules | 20,000 | 100,000 |
|---|---|---|---|---|
| One array (no chunks) | patch | 2.3–2.5 | 58–64 | 444–830 |
| | delta | 6.6–7.1 | 143–169 | 696–885 |
| | free | 0.1 | 0.1 | 0.3–0.5 |
| 1 KiB | patch | 0.6–0.9 | 6.9–8.5 | 33 |
| | delta | 0.4–0.6 | 0.6–1.0 | 2.1–2.3 |
| | free | 0.2–0.3 | 4.0–4.7 | 21 |
| **4 KiB** | patch | 0.7–0.9 | 2.2–2.9 | 9.9–10.4 |
| | delta | 1.2–1.3 | 0.8–1.5 | 1.7–1.8 |
| | free | 0.1 | 1.0–1.1 | 5.2–5.5 |
| 16 KiB | patch | 1.1–2.0 | 1.7–2.3 | 4.4–6.5 |
| | delta | 2.3–4.9 | 2.3–4.8 | 2.4–4.8 |
| | free | 0.1 | 0.3 | 1.3–1.4 |

Chunking by itself gains about 45 times at 20,000 rules (patch, delta and free together: 4–5.5 µs against 200–230 µs).

Two costs trade against each other: one reference-count update per chunk, and the scan of the one changed chunk. 1 KiB loses from 20,000
rules on. 16 KiB ties at 20,000, halves the time at 100,000, and costs two to three times as much at 800. The mean policy has 800
rules, so 4 KiB stays.

A two-level chunk tree would remove the per-chunk cost, about 15 µs at 100,000 rules. It was not built: that is under 1% of the 2 ms
goal for a change, at a size that few policies reach.

These figures are for a policy that is in the CPU's cache. A change to a policy that is not also pays a cache miss per chunk, so
replicas now patch in place; [recovery-time.md](recovery-time.md) has the figures.

## What the format costs

The decoder accepts only chunks within the builder's size bounds, so a peer cannot inflate memory with tiny chunks. The bounds are
therefore part of format version 1, and changing the chunk size needs a new version.
