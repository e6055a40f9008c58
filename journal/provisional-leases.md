# A host that hears its relays and cannot send to them

## Problem

A host that loses every relay should cost one lease. With only its outbound packets lost, it cost up to five thirds of one. It still receives a few
effects: a link has two unanswered updates, and TCP stops sooner or later. It meets the floor of such a change with its next renewal, or after it
has closed the gates whose rules it cannot fetch. The leader learns that from the witnesses and acknowledges the change. But that renewal grants a full
lease, and the first change that the host does not receive waits it out. The simulation showed it first, and `benchmark_fleet.py link-pairs` confirmed it.

## Options

| Option | Result |
|---|---|
| The leader learns the enforced revision from the witnesses | It already did. That ends the first wait, and the second is for a change that the host lacks |
| The agent withholds its claim while it has no working link | Not built. An outage of the relays just after a floor would stop the whole host, instead of its lagging gates |
| Probation once a claim is ahead of the reports | Not built. The full lease is granted before the leader sees the claim |
| Probation with every floor | Not built. A host that is merely slow would get leases of 200 ms for a minute |
| The agent renews at once when an effect is repeated | Not built. It does nothing for a fetch, and multiplies renewals under overload |
| **A witness grants a quarter of the lease until the host has had a relay's answer at or after its floor's revision** | Chosen |

The request carries the revision that the host had at its last pong, in a field that was zero. The witness needs no new state, the log no new entry,
and a host without a floor sends nothing more. Every full approval now precedes the floor, so all waits end one lease after it, or a provisional lease after their own floor.

The agent's statement affects only how long changes wait. Safety needs only that an approval states the lease that its witness waits out. The lease model lets
each witness shorten any approval, and finds a counterexample without that rule.

## Result

`link-pairs agent relay+store outbound`, a lease of 5 s, six clusters at once. The figures are the sums of the changes over 400 ms:

| Build | Delay in all, ms |
|---|---|
| Before | 6,075, 5,356, 6,377 |
| Provisional leases | 4,866, 3,864, 3,323 |

The cost: a host that meets a floor just as every relay fails renews four times as often during that outage, and a stall of about a second then drops its traffic.
