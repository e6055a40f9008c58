# Reconnection storms

## Problem

After [a restart of every relay](region-final-runs.md#healthy-hosts-dropped-traffic) at 100,000 simulated hosts, 26,107 healthy ones dropped traffic, and the cluster needed 81 s to recover. With 12,000 hosts it took 2 s.

All figures here are from single local runs of `bench fleet --swarm --scenario region`, on reserved CPUs of a shared machine, at 1,000 narrow changes a second. Temporary counters printed each second.

## Reproducing it

| Hosts | Relays | CPUs | Fault | Result |
|---|---|---|---|---|
| 25,000 | 30 | 6 | Restart at once | The slowest change took 1.8 s. No drop, although each swarm thread had twice the hosts of the large run |
| 25,000 | 102 (`--swarm-threads 48`) | 8 | Restart at once | 3.9 s. The swarm's timers were 3.2 s late |
| The same | | | Down for 7 s | Timers 10.9 s late, 9,427 failed changes, sessions expired, 1,753 VM-seconds dropped |

So the trigger grows with hosts times relays. The first guesses were all wrong: the leader's budget for retransmissions, whole states with cold caches, and new directories. The leader sent under 100 whole states and no directory.

## Three causes

1. **Choosing a relay cost most of an agent's time.** A host without a link tries a relay every 50 ms. Each choice looked up every relay's address in a map twice, and it ran again at the end of each relay's backoff.
   That was 79% of the swarm's profile. A real host would not notice, but a thread with 4,000 hosts did.
2. **The swarm starved renewals.** Its threads handled 1,024 events, at any cost, for each millisecond of timers. Hosts that were silent for a lease rightly lost their sessions. That was the simulator's fault, and explains `late_renewal` and `no_session`.
3. **The leader blamed hosts for the relays' backlog.** It gave them 2 s after the relays' return and one lease, however many were still reconnecting. That explains `overdue_change`, and does not depend on the swarm:
   in the simulation, 24 hosts behind two relays that each complete a handshake in 700 ms lose their leases after 10 s.

## Decision

Relays are identified by their rank in one array (`uplinks/known_relays.rs`), and a host chooses only when an attempt is due. The swarm gives events and timers equal turns.

The leader counts a host's lateness from when the last of its peers was served (`fencer/backlog.rs`). From the leader, a host in a queue and one that is cut off look the same. The others differ: a queue drains.

| Option | Why not |
|---|---|
| A longer grace after the relays return | Any constant is too short for some fleet, and delays every change behind a host that is cut off |
| No floors while many hosts are late | A switch that cuts 2% of the hosts off from the relays would block their changes for ever |
| No floors while any slow host makes progress | One overloaded rack would do the same. A peer's wait must have begun within a lease of the host's own, so the peers are finite |
| Count only the hosts that changes wait for | With few changes, no mass is late although nobody has a route. Reconnections count too |
| End the excuse once under 1% wait | The last hosts wait the longest. A wait counts if it began while the mass waited |
| Relays report their queues | A relay does not see the connections in its kernel's queue, or those that it drops |

| 25,000 hosts and 102 relays, with all three changes | Before | After |
|---|---|---|
| Restart at once: the slowest change | 3.9 s | 1.1 s |
| Down for 7 s: the swarm's timers; dropped VM-seconds; failed changes | 10.9 s late; 1,753; 9,427 | 0.4 s late; 0; 744 |

No floor was due in the second run, so its gain is that of the first two changes. Only the simulation shows the third.

Each rule has a mutation in `backlogs.toml`, which a test in `storms.rs` catches. The rule only delays floors, so the lease model, in which a floor may rise at any time, covers its safety.

## A late fleet kept itself late

With 100,000 real agents on separate machines, before these changes, a restart of every relay was followed by 38 s in which new changes reached almost no host within a second. A large write did the same for two minutes, without any fault.
The logs show the leader's main thread stalling for up to 0.5 s at a time, and witnesses that got no answer on a new link for 3 s. There was no profile, so the cause is from those logs, from reading, and from the swarm, where 25,000 late hosts stalled that thread for 40 to 200 ms in each round.

Once a change had waited for a second, the leader examined every one of its hosts in each round, and asked all eight witnesses about each. Their answers, of megabytes, shared one queue with the relays' confirmations.
So the next wide change was late on every host too. While a shard was slow, the same stale list was also examined in every tick.

- **A host that renews is examined only from half a lease before its floor can be due.** Until then a sample shows the mass. Silent hosts are found in the witnesses' arrays of ages, which the leader has anyway.
- **The shards find the waits that end,** as they count confirmations. The first version compared successive lists of late hosts, and would have taken a host that left the sample for one that was served.
- A query names at most 2,048 hosts, an answer that decides nothing is only stored, and a slow round keeps its interval.

With 2,000 late hosts that reconnect over 20 s, the leader examines at most 512 in a round, instead of all. Hosts that do need floors, such as those of a dead zone, are still examined and queried together.

In the swarm, with 25,000 hosts whose relays were down, the longest gap between the leader's ticks of 25 ms fell from 86 to 30 ms. The 8,400 hosts of a dead zone were fenced as soon as before.

## Fewer handshakes: not kept

The real fleet took 13 s to reconnect, and repeated 40,000 handshakes. A host that has its first link opens its second at once, in competition with the hosts that have none.
So a host whose attempts had been pending for over 200 ms postponed its second link by a multiple of that time. These are means of 20 simulated runs, with 24 hosts and five relays that each complete one handshake a second.

| Multiple | Every host has a change after | Handshakes for each host: until then; in all |
|---|---|---|
| 0, as it is | 11.3 s | 2.3; 3.4 |
| 2 | 9.8 s | 2.0; 3.3 |
| 4 | 9.4 s | 1.9; 3.3 |
| One handshake each, by arithmetic | 5.8 s | 1; 2 |

A sixth of the time is not worth seconds on a single link, and changes now wait for the reconnections safely.
