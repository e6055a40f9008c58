# The tuning of release 0.4

The manual says what an operator can observe. This file records the thresholds behind that, as of release 0.4. `crates/lease` and `crates/protocol/src/timing.rs` have the current values,
and the [index](README.md) leads to the measurements behind each.

## Floors

When over 1% of the hosts, and over four, have no route or have waited for a quarter of a lease, the relays or the leader have a **backlog**. A host that renews then gets its floor only
one lease after the last of its peers has reconnected or enforced its change. Its peers are the hosts of that backlog whose waits began at most a lease after its own.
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

## The coordinator

| Situation | The coordinator |
|---|---|
| A shard has not answered for 100 ms | Fences only silent and revoked hosts, and counts the others' lateness from the shard's answer |
| Over 1% of the hosts, and at least 256, are late in one shard | Considers a sample of them, and the others once they are 1 s late, or a quarter of the lease |
| Over 2,500 hosts are listed as late | Asks again only after 10 µs for each |

## Delivery

| Situation | The leader |
|---|---|
| A host has not confirmed an effect within the hedge delay | Sends it through the host's other relay. The delay tracks the 95th percentile of changes of similar width: 4 to 80 ms, and up to 320 ms for the widest |
| It still has not | Alternates between the two relays, backing off to 500 ms |
| A relay's link closes | Uses the other relay for each of its hosts |
| A relay is silent for 40 ms longer than another | Does the same until the relay has answered steadily for 3 s, so that repeated stalls delay its hosts once |
| Such a relay has hosts that are fetching a body, and at most 512 hosts are | Tells each of them, through its other relay, to fetch there |
| After an election | Gets each host and its last report from its primary relay at once, and from its secondary afterwards: within 1.5 s, and at once below 2,500 hosts |
| The secondary's report is old | Waits 40 ms for the primary's before it retransmits |
| A host opens a session, lacks over 256 effects, or lacks one that has left the 64 MiB effect log | Sends its whole state: its VMs and the versions of their dependencies, without rule bodies. If that exceeds 128 KiB and half of the missing effects, sends those instead, 256 at a time |
| A host with such a large state is late | Keeps its missing effects beyond the effect log, until they exceed twice the state |
| Many hosts with VMs and no session ask for one | Opens up to 4,000 sessions per second. On each relay, at most 16 hosts lack their whole state, or 128 are fetching rules. No change waits for the others |
| The effects of one entry reach 16 MiB | Sends the remaining hosts their whole state instead |
| A host's whole state exceeds 128 KiB | Builds it once under 32 MiB of such states are unconfirmed, each counting at most 16 MiB, in steps of 10 MiB between other events. Sends it on one route, and keeps the session while it is on its way. Repeats it on both after 500 ms plus its transfer time at 20 MB/s, which doubles up to three times. A state over 1 GiB is logged as an error, and not sent |
| Another voter [ranks higher](../docs/architecture.md#which-voter-leads) for 300 ms, or for 1 s if only by its witnesses | Transfers the leadership to it |
| Most changes take over 95 ms after their commit | Makes further writes [wait for their turn](../docs/api.md#overload) |

Hedges and their repeats are limited to 10,000 effects per second, so that they cannot cause overload. For the same reason,
the relays together pass on at most 2,000 repeated requests for a session per second. A first request is never limited.

A relay may send one batch of reports for each message of effects, and all relays together 10,000 more per second.

## Relays

| Event | Result |
|---|---|
| A relay is silent for 5 s | It leaves the directory. A shorter restart does not change the ranking |
| A link closes, or a ping has no answer for 1.5 s | The agent connects to its next relay: at once if it has no working link, and otherwise within about 1.5 s |
| A relay admits an agent's first link | The agent opens the second |
| The host is below its floor, or a fetch is overdue, and its relays bring nothing | The agent tries a store node's relay first. While none brings anything, the last one stays its primary, and fetches prefer one that answers pings |
| The agent has no session, and its relays have no leader | The same after about 2 s, and then at intervals that double up to 16 s |
| A relay has `--max-hosts` hosts in that role (4,000; 1,500 on a store node) | It closes a further host's link, and the agent tries its next relay. An agent gives up a working link only once a better relay has admitted it |
| The agent has one link, and a relay refuses it or does not answer | The agent retries each of its two best relays within about 0.8 s, or 3.2 s if it is full, and asks one that is full of primaries for the secondary role. It tries the others in turn, about 1.5 s apart, or at once after a relay's first failure |
| The agent has two links, and other relays rank better | It tries those in turn, about 1.5 s apart |
| The hosts outnumber the sum of the store nodes' `--max-hosts` | Store nodes leave the directory, so that a failure of the relays does not flood them with handshakes. A host below its floor still turns to them. A full one then admits it in place of its oldest link |

A link has at most two unanswered updates, and queues at most 256 effects or 16 MiB, so a slow host costs bounded memory and delays no other.

A relay limits its unanswered updates to what the hosts answer without queueing. The window grows while answers take at most the idle round trip plus 1 ms, or twice the
idle round trip, until it allows 100,000 updates per second. Late answers shrink it by up to 192 updates, to at least 16. Effects that wait for it share updates.

| Effect for | Window | An unanswered update counts for | Order |
|---|---|---|---|
| Fewer than 64 of the relay's hosts, or a host with a migration | Twice that size | 3 ms and two round trips | Arrival |
| More hosts, or a whole state | One of its own, and one update in four while both have room | 10 ms and two round trips | Arrival, plus 50 µs for each host |

A relay has `--threads` workers that write to agents, and half of them also read. As many other threads do the remaining work.

## Rule bodies

Bodies travel apart from effects, so a large policy delays no other change. A relay keeps 128 MiB of them, and fetches each miss once, from
any store node. It asks a follower first, and the leader if that follower has not applied the entry within 40 ms.
A store node builds a body or delta of 4,096 items or more once for all relays.
An effect names a body with a keyed digest, so a host can fetch only what was announced to it.

A host that has an earlier version of 512 rules or prefixes or more asks for the delta from it, with a key that needs the digests of both versions. The delta
has the added items, and about one byte for each removed one: its position in that version. The store answers with the whole body if the delta would save less than a
quarter. It refuses if it no longer retains the earlier version, and the host then fetches the whole body, as it does if the delta fails its checksum. To a relay, a delta is a body
that counts eight times its size in a window, because its host rebuilds what the whole body holds.

Bodies of up to 128 KiB
and larger ones each have a window of 512 KiB in flight from a relay, which one body may exceed. While at most four distinct bodies wait and hosts
confirm them promptly, a window grows up to 16 MiB. It shrinks at a late confirmation. On a distant network, those few bodies may exceed it by up to 3 MB, evenly spaced at 1 Gbit/s.
Larger bodies get neither addition while a wide change is being sent. A relay answers or refuses every fetch, so an agent
repeats none on a relay that is only busy. Bodies of up to 128 KiB, of up to 2 MiB, and larger ones each have 32 MiB in which to wait for
their hosts, so large bodies delay no smaller ones.

An agent queues fetches and builds separately for closed gates and migrations, open gates, uncommitted writes and rebuilds, and each of these
for policies of up to 2,048, up to 24,576 and more rules. A queue runs two builds at once, of different tenants, or one rebuild. Tenants share
a queue by the rules that they have had built. So a build never waits for a larger class or a less urgent one, and every queue makes progress.
An index that patches have degraded is rebuilt at low CPU priority.
