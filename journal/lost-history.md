# A log that lost entries, and restores

## Problem

With one voter lagging and the other two returning on old or empty disks, recovery continued from the lagging log. The relays and hosts were ahead of it, so they ignored
its entries, and their reports ("applied through 513") counted for every new change up to that revision. A revocation got `200 enforced` and was never enforced.
The voters cannot see this: their disks look like those after a total power loss, which must recover without an operator.

## Options

| Option | Why not |
|---|---|
| Stop when a report's revision exceeds the log's | The log grows past it before a cut-off node reports. A follower's relay is also rightly ahead of the leader at times |
| Compare (term, revision) | Votes are lost with the disks, so terms repeat |
| Start a new history at every recovery | It ends every session, so a power loss of the stores would stop all traffic despite the witnesses |
| A hash chain over the entries | Checking an old position needs every earlier hash |
| Log a random nonce after a recovery | A leader can fail before it logs one, and its successor, which has a mark by then, does not know that one is due |
| Jump the revision at a recovery | The revision alone would do as a position, but the entry stream, lags and users' revisions assume no gaps |
| **Jump the term** | Chosen. Raft makes the jump durable and ordered, and the state machine sees it in each entry's term |

An era is `term / 100,000`. Recovery picks the next era that matches the sum of the voters' process nonces modulo 10^7. So voters that decide at different moments agree,
and a second recovery from the same old disks repeats an era once in 10^7. A random jump for each voter was rejected: the last one to decide would depose a new leader.
A jump averages 5 * 10^11 terms, so terms stay exact in JSON for about 18,000 recoveries. With a majority of marks nothing can be lost, and there is no jump.

## Why detection is not enough

A proof can arrive after an acknowledgement, so the leader suspends service until none is needed:

| Who may forward under lost entries | What ends it |
|---|---|
| A host whose session the log knows | The era's first entry is a change that every session holds. A host enters the era only through a whole state whose lineage contains its position; or it is fenced |
| A host whose session only the lost entries knew | Each renewal carries the era, and a witness with the new table refuses divergent ones. One lease after a majority of each set has that table |
| A verified host that later gets a delayed effect of a lost entry | It ignores effects of any other era |
| A host that fetches a body which a relay cached from a lost entry | A body's key includes the era of its revision |

Relays without a log first had no proof at all: 500 lost writes to an unattached policy went unnoticed, although the revocation was rightly enforced. The leader now states its position with each ping.

The cost is one lease without writes after a power loss of a majority. Sessions do not open meanwhile, since a restarted agent would forward under rules from before a lost
revocation. Leases are renewed, since withholding them drops traffic in the common case of intact disks.

After a stop, witnesses approve the last era that served again, since no acknowledged change is newer than its lost entries.

The stop is a log entry, judged when it is applied. So a deposed leader that mistakes a later era for a loss stops nothing.

Hosts are less trusted than relays, and a position is easy to forge. A host is believed only during a suspension, or if it has had no session since one.

Not covered: the lost entries replaced a majority of the witnesses, the old ones have restarted, and the new ones and every affected host are cut off. Nor can the relays of an upgraded
release, which answer nothing, prove a loss.

## Restores

- The backup cannot know a lease that a later restore raised. Waiting the maximum, 600 s, at every restore was rejected. The leader waits for the longest lease that it knows,
  agents report their last lease, and witnesses their last approvals. One report covers the cut-off hosts that had the same lease.
- The history id was `max(time, revision + 2^40)`. For a backup of a restored history that is the same id at each restore for 12 days, even with a correct clock. It is now the time
  whenever that is ahead. With a clock that was stepped back, no local rule can know the other restore's id, so the agents' positions stop the store, and the next id starts beyond them.
  Changing the id in a running store would have made that automatic, at the price of a second way for a history to start.
- A refused connection proves a node stopped; a timeout does not, and needs the operator's attestation. The store nodes' addresses come from their witness set.

## When a restored store may serve

A host that stays away from a restored store may be renewing at witnesses that the backup predates. `crates/simulation/src/restore_model.rs` compares what the store could
accept, besides an operator's attestation, as proof that it is not. It has two sites for store nodes, one dedicated set, two hosts and two restores. Three hosts give the same results in about 35 s instead of 0.4 s.

| Evidence | Shortest counterexample |
|---|---|
| None: always attest | None. But every restore that 0.1 documents would block |
| The backup lists no dedicated witness | Witnesses join after the backup, and are cut off with a host. 108dc33 did this; it failed two restore tests, and was reverted |
| A record in the store machines' runtime directories shows no other set, and neither do the hosts that return | The first site's stores stop. The operator attests to that, restores on the second site, and one host joins there. That site and host are then cut off, and the backup is restored on the first site, whose records know nothing of it |
| Every host of the backup has returned | A host and a witness set both join after the backup, and are cut off together. The simulation reproduced it as a violation of P5 |
| The same, and every set in those hosts' last sessions is fenced | The same, if each returning host had restarted or was cut off when the set was installed, or if the leader had already replaced the set, which it does 10 s into the partition. The simulation reproduced all three |
| The same with records that outlive the process, on hosts and store machines, and any node's record as evidence | The backup has no host, the store machines reboot, and a later host returns with a stale record |
| **The same, and only the record of a store machine or of a host of the backup is evidence** | Every such record is stale. Chosen |
| Every node that answers is exactly as after a restore without any fault | The hosts of the backup are cut off. The operator restores on the second site, with a true attestation, and a new host joins there. Both are cut off, and the backup is restored on the first site |

The last row shows that no rule closes the rest: each rule that serves after a faultless restore without an attestation also serves there. Always attesting would
add a flag and a 30 s wait, instead of 5 s, to every restore that 0.1 documents. Requiring a store machine's record would leave only the second site, and costs
the same for each restore after a reboot of the store machines. Refusing new hosts until a host of the backup has learned the sets would let one dead host block a disaster recovery.

The third row is why one absent host costs an attestation. Its last restore has the same commands, backup, records and answers as a harmless one beside a
partitioned host, so no rule can serve in one and wait in the other. With real processes, that host still forwarded 75 s after the restore. Only the age of the records differs,
because an attested restore waits 30 s. Trusting records younger than that would help only a scripted restore, and is wrong if two restores overlap.

An agent's notice of its abandoned session carries its record, and a witness's status carries its store node's. A view also lists the replaced sets, so a retirement
is now a change that every session holds. Records are written in the background: a node that fails before the write is like one that was cut off.
Counting no restarted host as evidence would need no file, but would block every restore after a power loss of the site.
A reported set is fenced once a majority of its members has reported the new history, or
was checked by `store init`. Reporting only the view's revision would be smaller, but any replaced witness, and any second restore of one backup, would then need an attestation.

Two of 100,000 seeds then failed for liveness, both because the simulated operator withheld an attestation that the store rightly asked for. In seed 25521 no node had a record. In seed 80938 a host was dead, but
its stopped duplicate had saved state, so it did not count as stopped. The first correction trusted the leader about the store nodes' records, and a review rejected it as less strict.
