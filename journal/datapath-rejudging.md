# Re-judging connections after a rule change

## Problem

Under a new version, a connection's next packet must get the verdict that the new rules give its first packet. With 300
changes per second and 50,000 connections per VM, a large share of packets is the first of its connection since some
change. The goal is to lose at most 10% of the packet rate.

## Options

Each option includes the one before it. All give the same verdicts.

1. **Classify again under every version.**
2. **Search only the policies that changed.** An entry keeps the position of its deciding policy. Unchanged policies
   before it still do not match, an unchanged deciding policy still does, and later ones do not matter.
3. **Check the changed rules first (chosen).** An index lists the small deltas that led to it. Each VM keeps the last 32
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

With 1 s measurements the two shared-policy cases came out lower, at 0.79 and 0.64; `docs/packets.md` reports those. The
cause of the difference was not investigated. In the shared case 32 rules cover only 0.1 s, so rarely used connections
fall back to the search; a longer ring was not tried.

Sorting the wide case's lookups by direction, which the classifier favours, changed nothing measurable (0.77 to 0.79 against 0.76
to 0.79, three alternating runs) and was not kept.

Considered and not built: a table of the last change per hashed /16 or /24 needs no history limit, but a private network
falls into few buckets. Re-judging whole tables in the background spends time on idle connections.

## Keeping the benchmark honest

Its first changed rules were hosts in a range that no flow used, which would have favoured option 3. They now come from
the same generator as all other rules. Only their source ports exclude the traffic, and the check ignores source ports.

## Safety

Both shortcuts depart from the literal rule, so a property test compares batches with a filter that runs the linear
matcher on every packet, across random deltas, replacements, reorderings, attachments and detachments.

Seven faults were put into the shortcuts in turn, and that test caught six. It missed a ring that forgets rules without
falling back to the search, because its connections were never idle for 32 changes. A separate test now covers that.
