# Faults of relays and zones, and the return of many hosts

Every figure is from single local runs on eight CPUs of a shared machine, beside compilers that took up to 45% of its time. They show effects of a factor of ten, and no more.
The swarm had 12,000 hosts on three threads, one for each zone, at 300 narrow changes a second. None of this was run at 100,000 hosts.

## Problem

`bench fleet` could only lose its leader. With faults of relays and zones added, the death of a zone cost one lease, as designed. Its return was worse: for over 15 s the median change took 2 to 5.6 s, and the slowest 14 s.

All 4,000 hosts got a session within a second. From then on every change of their VMs waited for them, although their gates were closed, while they queued for their whole states behind each other's fetches.
Hosts that could not renew within a lease lost their sessions, and started again. With 1,500 returning hosts, the leader sent 5,350 whole states in 8 s.

## Decision

No change waits for a host without a session, so that is where hosts queue (`leader/returns.rs`). On each relay, 16 hosts may lack their state, or 128 be fetching rules. A host leaves the window when its rules are complete, so the slowest stage sets the rate, whichever it is.
A host whose earlier session is still live is not delayed, because changes wait for it already. All relays together get 4,000 sessions a second.

| A fetching host leaves the window after | Median change in each 1 or 2 s of the return, ms | p99, ms | Hosts with all their rules |
|---|---|---|---|
| No window | 1,966 to 5,589 | 5,277 to 11,175 | None in 24 s |
| 1 s without a report | 8, rising to 3,535 | 304, rising to 4,240 | None in 18 s |
| 3 s, on a nearly idle machine | 4 to 9 | 468 and 147 at first, then 10 to 108 | 657 in 15 s |
| 3 s, on a busy one | 9, rising to 1,489 | Up to 2,260 | None in 33 s |
| **10 s** | 5 to 25 | 229 and 332 at first, then 17 to 156 | 1,774 in 43 s |

The p99 without a fault was 8 to 11 ms in the two runs that ended well. In the last one, one change took 2.9 s, which is not traced.

The first guess was that a host which sends no report is building indexes, and loads no relay. But a host reports only when a VM has all its rules, and a relay serves its hosts' fetches interleaved. With a short timeout the window
admitted hosts faster than they finished, and none did.

Not built: counting a host as confirmed until its state has been sent. That needs an argument across leaders, and leaves the fetches unbounded. Also a signal of its queue from the relay, which would free the window of hosts that only build.

## The goals

| Goal | Result |
|---|---|
| A killed, paused or stuttering relay: the slowest change within 100 ms of the control's | 42, 23 and 19 ms, against 53. With 24,000 hosts on a busier machine: 100, 31 and 159, against 19 |
| A killed leader: the election plus 150 ms | 91 and 128 ms; 153 with 24,000 hosts |
| A paused leader: the same, and 440 ms | **Missed:** 458 and 480 ms. The election timeout is 300, and the 100 changes that have gathered then take about 140. No change was tried |
| Every relay restarts | Changes wait 0.9 to 1.8 s for the hosts' backoff, before and after the [new selection](relay-selection.md), and the next second is normal. No host dropped traffic |
| A zone returns: the p99 within three times | **Missed,** after the attempts above. Nearly every change in this workload has a host in that zone, whose one swarm thread is saturated |
| A zone returns: every gate open within two leases | **Missed** in the swarm, where one thread does the work of 4,000 hosts and their relays, and completes about 40 a second. Of 600 real agents, the 200 of one zone had every gate open 3.1 s after the restart began |

The latencies of that run on real agents are useless, because its control took up to 1.8 s. It had no failed operation, violation or drop on a healthy host.

## A zone of 8,300 hosts

These single runs had 25,000 hosts, 102 relays and 1,000 changes a second on eight CPUs, which the return saturated. They ended about 23 s after the return.

| Attempt | Changes during the return: p50 / p99, ms | Failed operations | Hosts with every gate open; their median |
|---|---|---|---|
| As above; a retransmission without budget backs off | 210 / 2,344 | 1,386, of which 14 were not refusals | 7,251; 20.0 s |
| The same, and a relay's window is 32 instead of 128 while a change has waited for 100 ms | 178 / 1,261 | 82 | All 8,328; 12.6 s |
| The window of 128, and [retransmissions wait in order](leader-failover.md#a-paused-leader-in-the-swarm) | 181 / 1,974 | 759, all refusals | 7,511; 16.8 s |

**Both goals are still missed.** A returning host fetches about 100 bodies, and the cluster served 30,000 to 40,000 a second, with a flat profile of which the swarm was 57%. That alone takes over 20 s.

The smaller window was better in every column, because hosts that share a saturated relay all finish late. It is not kept. One dead host or a wide change triggers it too, and where the hosts' own builds are the slowest stage,
it would open the gates five times later. It needs a signal of the relay's own queue, and a run on separate machines.
