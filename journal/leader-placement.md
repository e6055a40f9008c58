# Which voter leads

## Problem

Two planners moved the leadership: one in the leader's state machine, for relays and witnesses, and one in the runtime, for the API. Each compared the leader with a candidate
by the leader's own knowledge, and three fixes in a row had each caused a new bug. Two known issues remained:

| Known issue | Cause |
|---|---|
| `one_more_relay_keeps_leader_without_witnesses` | Relays named only the voters with a higher count, so the leader never heard of one with the witnesses and fewer relays |
| `unequal_capacity_alternates_leaders` | Only a leader knew the relays' capacities, and applied its own conclusion to the candidate. Two leaders disagreed, and each preferred the other |

## Decision

Each voter computes its own reach, from capacities that relays now state in every pong, and relays name every other voter. `Rank::outranks` is the only comparison.
It is irreflexive and transitive, which a test checks on all 72 small ranks, so handovers form no cycle. The state machine only triggers the runtime's one planner.

The API is the one property that a follower cannot state, because nobody checks a follower's port. The leader counts its own API as usable if any follower reaches it, and a candidate's only if
its own probe does. That understates the candidate, so a transfer still raises the true rank.

This removes `Reach::is_at_least`, `is_sufficient`, `is_worse_successor`, the rotation of named stores on each link, and the keyed header by which a leader asked `/healthz` for a voter's reach.

## Options that were not built

| Option | Why not |
|---|---|
| A score in the ping's existing count | A leader of 0.3 would take its high bits for relays, and hand over to every upgraded voter |
| Compare the numbers of relays strictly | Also free of cycles, but one late pong of a hundred relays would cause an election |
| A level such as the logarithm of that number | The same at each power of two |

## Costs

Pings and pongs have a trailer. A handover probes all voters first, so it waits up to 1 s if one of them drops packets.
During an upgrade, a leader of 0.3 does not hand over to an upgraded voter for the sake of its API.
