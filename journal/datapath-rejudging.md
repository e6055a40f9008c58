# Re-judging connections after a rule change

## Problem

Under a new version, a connection's next packet must get the verdict that the new rules give its first packet. With 300
changes per second and 50,000 connections per VM, a large share of packets is the first of its connection since some
change. The goal is to lose at most 10% of the packet rate.

## First options

Each option includes the one before it. All give the same verdicts.

1. **Classify again under every version.**
2. **Search only the policies that changed.** An entry keeps the position of its deciding policy. Unchanged policies
   before it still do not match, an unchanged deciding policy still does, and later ones do not matter.
3. **Check the changed rules first.** An index lists the small deltas that led to it. Each VM keeps the last 32
   added or removed rules, reduced to direction, destination ports and 32 bits of the remote prefix. If none that is
   newer than the entry matches, the verdict stands. The check is one vectorized loop.

Rate during changes over the rate without, median and range of six runs. Each measurement lasted 300 ms and included one
replacement of the 20,000-rule policy.

| Option | Changes to random policies | Changes to the policy that all VMs try first |
|---|---|---|
| 1 | 0.81 (0.79 to 0.87) | 0.69 (0.50 to 0.72) |
| 2 | 0.88 (0.83 to 0.94) | 0.82 (0.65 to 0.83) |
| 3 | 0.93 (0.89 to 0.94) | 0.89 (0.83 to 0.93) |

Option 3 gains nothing for a rule on all addresses and ports: 0.76 (0.72 to 0.80) when all 300 changes are such rules in
the shared policy. The benchmark keeps that case as `wide-changes`.

With 1 s measurements the two shared-policy cases came out lower, at 0.79 and 0.64. In the shared case 32 rules cover
only 0.1 s, so rarely used connections fall back to the search.

Sorting the wide case's lookups by direction, which the classifier favours, changed nothing measurable (0.77 to 0.79 against 0.76
to 0.79, three alternating runs) and was not kept.

## A measurement that can resolve 5%

The benchmark alternated 1 s without changes and 1 s with changes on one host. One worker's rate drifted between 9M and
18M packets/s within seconds, so single ratios ranged from 0.73 to 1.24 in one scenario. The quiet second also absorbed
the re-judging that the busy one had left.

Two hosts now alternate every 50 ms, and the changes advance only in the disturbed host's slices. Repeats agree within
about 0.03. Two undisturbed hosts measure 0.97 to 1.00 of each other, so the method errs against the disturbed host.

Changed rules in the operator's policy are now denials, like its other rules. With the former 90% of `allow` rules,
option 4 would have skipped nearly every change.

## Checking per packet does not reach the goal

At 300 changes per second, about half of all packets are the first of their connection since a change. A packet takes
60 to 70 ns, so such a packet may cost about 12 ns more at the very most, everything included.

4. **Keep only the changes that can revoke.** An allowed connection can lose its verdict only to an added `deny` or
   `allow-stateless` rule at or before its policy, or to an `allow` rule removed from its policy. The ring holds 512 such
   rules with all fields, in blocks of 16 for AVX-512, and a packet is compared only with the blocks newer than its entry
   (commit df31b5d).
5. **Put an index before that ring.** Four tables hold the last generation that touched each remote /16, remote /24,
   local port and remote port. Only a connection with a newer bucket reaches the ring (commit f450e3d).
6. **Check per change instead of per packet (chosen).** Each VM keeps its connections' first packets in six columns of
   16 bits. The worker scans one column per revoking rule, reads further columns only for the lines that match, confirms
   each candidate with `Rule::matches`, and marks its entry. A packet pays nothing. It keeps the rule of option 4 on
   what can revoke, and has no ring.

Rate during changes over the rate without; median of three 1 s measurements, on a busy machine.

| Option | Random policies | 20,000-rule policy | Shared policy | Shared, all addresses and ports | Shared, replaced whole |
|---|---|---|---|---|---|
| 3 | 0.87 | 0.94 | 0.73 | 0.65 | 0.68 |
| 4 | 0.92 | 0.94 | 0.81 | 0.83 | 0.64 |
| 5 | 0.92 | 0.96 | 0.83 | 0.78 | Not run |
| 6 | 0.96 | 0.96 | 0.93 | 0.92 | 0.68 |

The finished option 6 against option 3, in three alternating runs of 2 s. The classifier also changed between them.

| | Random policies | 20,000-rule policy | Shared policy | Shared, all addresses and ports | Shared, replaced whole | New connections, M/s |
|---|---|---|---|---|---|---|
| 3 | 0.87 to 0.89 | 0.92 to 0.93 | 0.72 to 0.74 | 0.62 to 0.64 | 0.70 to 0.73 | 6.1 to 7.6 |
| 6 | 0.96 to 0.97 | 0.93 to 0.96 | 0.92 to 0.93 | 0.91 to 0.92 | 0.68 to 0.72 | 6.3 to 6.4 |

- **Option 4** spent 6.5% of the worker's samples in the vector comparison, and about as much on packing each entry's
  fields for it.
- **Option 5** was expected to cost 15 instructions per packet. It compiled to 55, and its four loads missed the L1 cache,
  because 19 other VMs run between two batches of one VM: 8% of the samples. Its port tables also ignored the direction,
  so the wide rules still sent many packets to the ring. Fixing that would not have brought it to 0.90.
- **Option 6** reads 100 KB per rule and VM with 50,000 connections. At 3,000 scans per second that is 300 MB/s, and 3% of
  the samples. Prefetching 32 lines ahead cut it to 2.3%; the ratio was 0.916, 0.940 and 0.948 against 0.926, 0.921 and
  0.922 in alternating runs.

The rest of the loss in the wide case is the classification of the unsolicited SYNs in a freshly patched index (2%), and
the method's own error (1 to 2%).

Background re-judging of whole tables had been rejected because it spends time on idle connections. That holds for
64-byte entries and a search each. At two bytes and one comparison per 32 connections it is three times cheaper than the
cheapest check per packet.

## What option 6 costs

- 12 bytes per connection, and six stores when a connection is first judged. An import allocates the rows, so that the
  first batch after a migration does not take their page faults.
- The scans run inside a batch, which a publication waits for. They stop at 24,576 cache lines per generation, or 1,024
  candidates per rule. Past either limit the change counts as a replacement: every connection at the affected positions
  is searched at its next packet, as in option 2.
- A rule whose first column matches most connections, such as the VM's own /16, reads two or three columns. The benchmark
  does not have that case.
- A replacement lists no rules, so replacing the shared policy 300 times per second still costs 30%. Comparing the old
  and the new rules would avoid that, but on the agent's path, for a workload that no tenant is known to have.
- An entry no longer names the policy that decides its first packet, only one that allows it: an `allow` rule added to
  an earlier policy marks nothing. A partial search that ends in anything but `allow` is therefore repeated in full.

## Keeping the benchmark honest

Its first changed rules were hosts in a range that no flow used. They now come from the same generator as all other
rules, and only their source ports exclude the traffic. Option 6 does read source ports, so those changes mark no entry.
`matching-changes` therefore removes and adds again rules that do have connections, and `shared-replacements` gives the
rate when every change affects every connection.

## Safety

The shortcuts depart from the literal rule, so a property test compares batches with a filter that runs the linear
matcher on every packet, across random deltas, replacements, reorderings, attachments and detachments. Its tables are
too small to reach the scan's limits, so `tests/deltas.rs` covers those, evicted entries, ICMP echoes and imports.

Twenty faults were put into the marking, the fallback and the partial search in turn, and each failed a test. The six
that concern the limits were caught only by `tests/deltas.rs`.
