# The tuning of release 0.4

The manual says what an operator can observe. This file records the thresholds behind that, as of release 0.4. `crates/lease` and `crates/protocol/src/timing.rs` have the current values,
and the [index](README.md) leads to the measurements behind each.

## Floors

When over 1% of the hosts, and over four, have no route or have waited for a quarter of a lease, the relays or the leader have a **backlog**. A host that renews then gets its floor only
one lease after the last of its peers has reconnected, or received or enforced its change. Its peers are the hosts of that backlog whose waits began at most a lease after its own.
So changes wait for as long as the backlog drains, and a host that is cut off meanwhile costs two to three more leases.
Of a mass of late hosts, the leader examines a sample, those that are silent or revoked, and those whose floors are due within half a lease.

The floor of a host that renews and is not on probation asks only for progress: its oldest change, those that it has received (unless its domain is
congested), and those that have waited for 15 s. So a busy host delays changes by its backlog, and keeps forwarding.

The agent builds the gates of VMs with over 64 policies, sets and groups in turns of 8,192 such dependencies, between its renewals and reports. A release, a handoff or a takeover does not wait for a turn.
VMs that migrate to the host have separate turns, which rotate by tenant. Until a VM has its turn there, its source refuses a release at a newer version.

If the host lacks the change and its relays have not answered the leader promptly, the floor is **tentative** for two thirds of a lease. The leader repeats it to the
witnesses without committing it, and they drop it 500 ms after the repeats stop. So the host looks for another relay, and keeps its lease if the store fails next.

A host whose round trip to a majority of the witnesses, or to its nearest relay, is 100 ms or more tells the witnesses so. Every delay on this page then starts that much later, and its provisional leases and those of
probation last at least four round trips. At most a quarter of the lease counts.

A host that meets its floor gets **provisional** leases, a quarter of the usual one but at least 500 ms, until a relay answers its ping.
A witness that has heard no leader for 3 s grants full leases again.
So a host that still hears its relays and can send to none delays changes by one lease in all, like a silent one.

A host that has received a revocation and cannot report it keeps its session: after one lease, the revision in its renewals stands for the report, once its handoff has had 1 s.

## Probation

If the leader learns a distant host's round trip only after it has counted the
host's delays, and they then add up to 1.5 s or less, it ends the probation at once.

## Renewals

A further datagram states the host's certificate, for revocations: after a change, while the host is refused, and with every eighth renewal. An agent resolves a witness's name at most
once a second while that witness does not answer. A witness that has just registered assumes that its predecessor has just renewed every host. It opens TCP links only to store nodes.

The maximum lease can be raised to at most 30 s so that a restore of an older backup outlasts it.

## The store

- A recovery continues in a new *era*: the term jumps by a random multiple of 100,000, and all voters adopt the highest vote. The leader skips revisions before any write.
- A term lasts at least 100 ms, so repeated elections cannot outrun the jumps of a recovery or a restore. A restore's first leader skips again because its directory may be an image that has run before.
- A rejoining node is a learner under a new internal id. A node that is replaying its log campaigns after the others, and honors each revocation in it unless another voter shows that a certificate's was never committed.
- Only the proven first start of a cluster of several voters ignores other addresses in `--stores`. That list is the only record of an added voter that survives a lost disk.
- An agent synchronizes `position` within a second: at once after an idle second, except that the hosts of a wide change take turns. The copy in its runtime directory has each position before its report.
