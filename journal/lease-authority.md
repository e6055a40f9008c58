# Who renews a lease

## Problem

If only the Raft leader renews leases, a store outage longer than one lease (5 s) drops the traffic of every VM.
Renewal must survive the store, and an expiry must still prove that the host has stopped.

## Options

1. **Leader only.** No extra state. A store outage drops the fleet. Kept as `--witnesses 0`.
2. **Three witnesses per host group, renewed directly by each agent.** Three connections and three renewals per host
   per second at all times. It needs a committed `BeginExpiry`, and it trades one outage for another: with the store
   healthy and two of a group's relays dead, the group drops traffic.
3. **The leader or a witness majority (chosen).** Either can renew; an expiry needs both to have stopped. Witnesses are
   asked only when the leader does not answer, so they cost nothing in normal operation, and traffic survives the loss
   of the whole store or of all dedicated relays.

## The scheme

- The log holds one fleet-wide **witness set** of three or five dedicated relays; its **generation** is the revision that
  installed it. With fewer than three dedicated relays the set is empty and only the leader renews.
- An agent sends one renewal to its relay, and counts the lease from sending. The relay batches renewals to the leader. If
  the leader does not answer, it sends the batch to the witnesses of the newest set that it knows, and grants what a
  majority approves. Every grant names a generation: the newest that the leader knows to be usable, or that of the set that approved.
- An agent accepts a grant only if its generation is at least that of the last accepted grant, and only if it extends the
  deadline. Each renewal reports the generation of the last accepted grant. The leader records in the log which sessions have
  moved to a generation, so that old sets can be dropped. A new session starts at the generation current when it opens.
- A witness holds, in memory only, a **floor** per host (sessions with a lower id are refused) and the time of its last
  approval per host, initially its process start. It approves nothing until it has a floor table, and nothing for a
  generation newer than the table's.
- The leader produces a floor table like a renewal: after a quorum round that began after the request, once the first entry of
  its term is applied, from its applied state plus its in-memory bars. The table echoes the witness's process nonce and names the
  term and generation. A table of a higher term replaces the floors, one of the same term is merged by maximum, and one of a lower
  term is ignored.
- To expire a session, the leader waits lease plus drift since its own last renewal or its election, and bars the session for
  the rest of its term. It then sends a **fence** to the witnesses of every set whose generation is at least the one that the
  session last reported. A witness whose table has the same term raises the floor, and confirms once lease plus drift has passed
  since its last approval for that host. With a majority of each such set, the leader proposes the expiry, which is void unless
  appended in the same term.
- No `BeginExpiry` entry is needed. A restarted witness gets its table either from the same leader, which includes the bar, or
  from a later one, for which the earlier expiry has either been applied or can never commit.
- Assumption: one witness name never has two live processes.

The cost: a host that goes silent together with a majority of its witnesses blocks changes to its VMs until one of them
returns or an operator fences it. No scheme avoids this, because the store cannot tell that case from a partition in which
those witnesses still renew the host.

## Leader only against witnesses, measured

`scripts/benchmark_fleet.py leases` and `idle`, with 1,000 hosts (20,000 VMs) and three relays on one 32-core machine, one run each. The two
schemes of each lease ran at the same time, so compare within a pair. The storm has a killed leader, a host that is silent for 12 s, and a
15 s outage of every store node. No run had a violation or a failed operation. Latencies are of narrow changes, in milliseconds.

| Lease | Witnesses | No fault, p50 / p99 | Touching the silent host, maximum | Dropped VM-seconds | Idle: TCP segments/s, relay CPU | Without a store: the same |
|---|---|---|---|---|---|---|
| 2 s | 0 | 4.0 / 8.8 | 1,911 | 290,290 | 11,518, 8.5% | 48,048, 101% |
| 2 s | 3 | 4.0 / 9.2 | 1,750 | 0 | 11,373, 8.3% | 10,128, 10% |
| 5 s | 0 | 3.5 / 7.4 | 4,414 | 242,633 | 5,303, 4.1% | 32,698, 84% |
| 5 s | 3 | 3.5 / 7.8 | 4,942 | 0 | 5,342, 4.2% | 4,926, 5.8% |
| 10 s | 0 | 4.0 / 10.8 | 8,673 | 144,563 | 3,448, 2.6% | 18,106, 49% |
| 10 s | 3 | 4.0 / 10.1 | 8,488 | 0 | 3,467, 2.5% | 3,183, 3.6% |

- Witnesses cost nothing measurable while the store is up: each pair's p99 is within 7%, in either direction.
- They were expected to cost messages during an outage, and they save them. Without witnesses the agents cannot renew and keep retrying,
  at five to six times the segments and ten or more times the relay CPU.
- A longer lease alone is no substitute: 10 s halves the loss of 2 s, and makes a silent host block changes 4.5 times as long.
- With witnesses, the lease trades that blocking time against renewal traffic and tolerance of stalls. The default stays at 5 s with
  witnesses: 2 s dropped nothing here, but doubles the idle cost and leaves little margin over a 0.7 s election.

# Second design: hosts renew at witnesses, and the log holds the fences

## Problem

The scheme above kept leases alive through a store outage, but its witnesses were relays, which applied the same log as the stores.
One bad entry, one bad release or a relay restart of over 2 s stopped every VM after 5 s. Renewals also passed through the leader's
lock. And the only answer to a late host was to expire its session after a lease, so a host that stalled for 0.9 s at a time, and thus
never lost its lease, delayed 63 to 80% of the changes that touched it, for ever.

## Options

| Option | Verdict |
|---|---|
| Keep the leader as the first authority, with separate witnesses behind it | Rejected. It needs quorum rounds, in-memory bars and terms in every table: 33 rules in the model, and a fallback path that runs only in outages |
| Dedicated witnesses only | Rejected. Losing two of three small processes would stop the fleet although the stores are healthy |
| Two sets of the same component, a majority of either grants (chosen) | One code path, always in use. The cost is that a fence needs a majority of both |
| TLS links from hosts to witnesses | Rejected. 30,000 handshakes after a witness restart may not fit in a lease, and each host would hold up to ten more sockets |
| Fences in the witnesses' memory, as before | Rejected. A committed floor is a fact that no term can undo, so any store node can feed a witness, and a deposed leader's conclusions stay true |
| A witness's incarnation as part of the set | Rejected. It would be safe even with two live processes at one address, but every restart would be a fleet-wide change, and restarting all stores with one host silent would block that host's changes for good. The assumption stays, narrowed to one id and address |
| Install a set in two entries, the second once its members have the table | Rejected for one entry whose id is the table's revision, and which is void if the table has moved. Members approve for that id before they see the entry, so a control plane that dies just then strands nobody |

## What the design gained from review and tests

- **A floor does not rise again until it is met or fenced.** The first plan raised it at once for a host that was already below one. A host
  with a steady lag and a steady stream of changes would then chase its floor for ever, and lapse although it made progress. A higher floor ends
  no lease sooner, since the host gets no approval below the first one either.
- **Early floors are capped at 1% of the hosts, all or none.** If the relays die just after a wide change and the stores a moment later, a floor
  on every host would stop the whole fleet for the whole outage. Raising late costs nothing for a silent host, whose wait runs from its last
  approval, so silent hosts are exempt from the cap and a dead rack still costs one lease.
- **A claim is a report.** A witness keeps one claim and one end time per host. If the claim meets the floor, one witness proves the change
  enforced; if not, the end time covers every approval below the floor. No history of approvals is needed.
- **A witness ignores a request that is not newer than the last.** Otherwise a replayed datagram would make a dead host seem alive.
- **A registration names the one that it replaces.** Without that, the delayed registration of a dead process would supersede the live one.
- **Revoking a certificate is a change that every session confirms.** Renewal keys outlive certificates, so a revoked host kept its lease; an old
  integration test caught it. Barring the hosts whose links closed was rejected, because it would drop the traffic of a host that has a new certificate.
- **The random test found** that a refused host whose witnesses had each timed out once stopped sending, and so seemed silent.
  A scenario test found that a fenced host left the watch list while its next floor was in flight, so that changes waited 155 ms in place of under 50.
- **Replies wait in the socket** until the retry deadline. The lease counts from sending, so reading late costs nothing, and a renewal takes two
  wake-ups in place of three or four.

## Measured

`scripts/benchmark_fleet.py failures` and `ill-hosts`, with `--lease-ms` 5000 and 2000 in turn, three runs each: the production scenario on 1,000 hosts,
3 stores, 3 relays and 3 witnesses, on one otherwise idle 32-core machine. No run had a failed operation, a violation or a drop on a healthy host.
Times are in milliseconds, as the range over the runs.

| Period | Slowest change, 5 s lease | 2 s lease |
|---|---|---|
| No fault | 73-87 | 58-72 |
| Leader killed | 384-506 | 398-432 |
| Leader paused | 411-976 | 411-915 |
| Relay killed | 62-90 | 63-74 |
| Relay paused | 73-89 | 63-71 |
| Relay stopped for 200 of every 400 ms | 160-450 | 175-182 |
| Every relay restarted | 150-166 | 160-170 |
| Host silent | 3,989-4,491 | 1,527-1,892 |
| Rack silent | 5,031-5,095 | 1,982-2,021 |
| ... changes that touch no silent host | 147-237 | 169-178 |

Three hosts stalled again and again, for 0.9, 3 and 6 s at a time. From 15 s after that began:

| p99 | 5 s lease | 2 s lease |
|---|---|---|
| Narrow; wide changes | 32-33; 163-186 | 32-33; 165-176 |
| Changes that touch an ill host | 160-182 (slowest 418) | 165-170 (slowest 381) |
| Other changes | 13-16 | 14-15 |

- Probation is what bounds those: in the first 15 s, the p99 of the changes that touch an ill host is 3.6 to 4.3 s with the 5 s lease.
- The host with 0.9 s stalls had no lease for 32 to 35 s of 52. Without probation its lease would never have lapsed. The losses of a host whose
  session expired in its stalls were not measured, because the agent logs only the lapses within a session.
- The 2 s lease dropped nothing here, and took 4% more CPU time in all. It was not run under overload, so the default stays at 5 s.
- With 100 hosts, every store node and relay dead for 600 s, and one witness for the last 400, all 521,000 probes were forwarded (`outage 600`, one run).
- One witness answers 179,000 to 186,000 renewals per CPU second in batches, and 48,000 to 144,000 when it wakes for each (`measure_witness`, three runs
  each, loopback, on a loaded machine). 100,000 hosts ask each of five witnesses about 38,000 times per second at a 5 s lease, by calculation.
