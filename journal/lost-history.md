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

## Rejected: inferring the attestation from the backup

108dc33 let a restore finish without its absent hosts if the backup listed only store nodes as witnesses, since those must be stopped anyway. But a backup cannot
show that no dedicated witness was added after it, and such a witness could keep renewing a host that is cut off with it. The change also failed two
restore tests, and had needed a longer timeout in the simulation, so it was reverted. The price is that one dead host blocks any restore until an operator attests.
