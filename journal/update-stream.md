# How a change reaches its hosts

## Problem

A narrow change reaches 41 hosts on average and a wide one 24,000. Each must be confirmed by every holder, a slow host must delay
no other, and memory must stay bounded when a host stops reading.

## Decisions

These were settled by reasoning before there was anything to measure. Only the last two have numbers.

**Relays apply the log; the leader sends entries, not updates.** The alternative is a leader that computes each host's update and
relays that only forward. That saves each relay its 1.1 GiB replica and its reload time, but puts 24,000 diffs per wide change on
one machine, and leaves nothing that can serve an agent during a store outage. The price showed up later: the leader sends every
bulk-loaded byte to every relay, which dominates a cold start, and 36 restarted relays need a minute to reload.

**One update in flight per host, computed when it is sent.** The relay keeps only what the host was last sent (a revision per VM
and per policy) and a list of dirty policies. A queue of deltas per host would need a bound and a resynchronisation path for when
it overflows. With a diff there is one path: a new subscription, a slow host and a reconnection are the same case. It costs a host
at most one extra round trip when two changes overlap. It also lets any number of threads write updates without ordering them.

**The leader feeds first the relays that serve a holder.** The others get the entry at the next 25 ms tick. At 300 changes/s and
36 relays that is about half the messages. The leader learns a host's relay from its reports, so a standby link must not forward
reports: that would point the feed at the wrong relay for up to a second.

**Epochs and session ids are revisions.** They are unique and increasing for free, a restore only has to jump one counter, and
"this handoff is ahead of my view" is a single comparison.

**A fetch is answered only at a version that an update announces.** Otherwise a coalesced stream can skip the fetched version, and
the agent holds rules that belong to no revision of its view.

**A VM keeps a queue of rule versions.** The obvious agent opens a gate when every index is current. If a policy is replaced faster
than it can be indexed, that never happens. Each version now has a slot per policy, filled as indexes appear, and the gate uses the
newest complete one while the report stays at the last revision which that version covers. A closed gate holds back the report only
after a fetch or a build came back stale. The first idea, a timer, would have let a merely slow staging delay other VMs' changes.

**The half-lease rule was too strict.** "An open gate that has lacked its new rules for half a lease closes" drops healthy traffic
in this run, which the simulation found: a host hears of revision 53 from one relay, then that relay and the whole store become
unreachable, and every other relay is at 52. Closing exists to let the report advance, and no report can reach a leader then. The
timer now runs only while a subscription delivers. Safety does not depend on it, since the change is not acknowledged meanwhile.

## An agent wakes with a cold cache

With 1,000 agents on one machine an update cost about 220 µs of agent CPU, although patching the rules and the index takes 2 µs when
warm. The profile was flat, and about a fifth of it was walking all 20 VMs four times and cloning all 20 gates for the datapath.
An event now visits only the VMs that it marks, and the datapath shares unchanged gates.

That left about 230 µs on the slower machines of the 30,000-host test, where a bare renewal, with two wake-ups and no rule work, costs
450 µs. So nearly all that remains is the wake-up of a cold process in a virtual machine. On real hosts it is paid once, in parallel.
In a test with 104 agents per core it is paid 83 times in a row, and that is most of a wide change's latency.
