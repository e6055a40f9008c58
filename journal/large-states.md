# Large whole states

## Problem

A restarted host with a large state and a slow link could get no lease for as long as its rules changed. The case `whole_state_repeats_under_changes` also failed at times. There were four causes:

| Cause | Change |
|---|---|
| The effects that followed the state had left the effect log, which all hosts share, or were over 16,384 | The shard keeps a late host's effects, until they exceed twice its state |
| Pongs waited behind the state, so after 5 s the agent closed the link, and lost the state | Each part of a message counts as an answer |
| The state took both routes, which share the host's link | A large state first takes one |
| A host cannot renew before its state arrives, so after a lease its session was ended as silent. The next one started again | Its silence counts from when the state should have arrived. Floors still fence it, so no change waits longer |

The last two were found only when the second link began to open at once. The case then had two copies in every run, and failed with 19 states and no forwarded probe in 28 s.
The first guess, that the first two causes explained its failures, was wrong. The gains of the four were not measured apart.

## Pages were not built

| Option | Why not |
|---|---|
| Pages at the current revision, in the chain of effects | Each VM outside the pages so far would be unknown, and an agent discards the tables of VMs that a state lacks. Reports, handoffs and arrivals would all need that third state |
| Pages of one revision, as a new kind of effect | A relay of 0.3 cannot decode one, and closes a link that all its hosts share. As an extension field, it would strip the field, and its agent would take a page for the whole. So the single message stays for a release, and pages only add code |
| Remove the limit of 1 GiB | Links already carry a message in fragments, so this is a constant. But a relay's other hosts wait behind the state, and one tenant's references could make it any size |

So `state_over_the_message_limit_reaches_its_host` stays a known issue. The likeliest design is pages that an agent fetches like rule bodies: relays of any release pass those on, pace them apart from effects, and a repeat costs only the missing ones.
