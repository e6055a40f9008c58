# 100,000 real agents on separate machines

## The questions

One 32-core machine carries 100,000 hosts only as a [swarm](region-final-runs.md). Its hosts have no sockets, indexes or disks, its links no delay, and it shares the store's cores. So it leaves these questions:

1. Does the swarm's result hold over real links, with 2 ms between three zones? The goal is a p99 within 1.5 times that of the bare floor on the same machines.
2. Restarting every relay made a quarter of the swarm's hosts drop traffic. Did the saturated swarm cause that, or does it happen with real relays?
3. `refresh` and `vm-burst` failed operations beside 1,000 real agents, and none beside 100. Do they fail when the store has its own machines?
4. Does `epochwall check` pass with power losses that drop unsynchronized writes, on the same machines?

The second did not appear with 12,000 hosts, so a smaller fleet does not answer it.

| Role | Machines | Cores each | Why no fewer |
|---|---|---|---|
| Store nodes; the driver | 3; 1 | 8 | The leader takes 5 to 6 cores in the swarm |
| Relays | 51 | 2 | Half of the manual's number: each machine's tunnel is one thread |
| Witnesses | 5 | 2 | The same, for the renewals |
| Agents, 1,667 on each | 60 | 8 | Memory: 4 GiB a core leave 19 MiB for each agent |

The machines are virtual, and share their processors with other tenants. Their speeds differ by up to a factor of two, and the shortest round trip between any two is 2 ms, so no delay was added between the zones.
Times are p50 / p99 / maximum in ms.

## First run: 760f4c70

One run of each, without link-time optimization, and with a lease of 15 s unless stated: at 5 s, the renewals saturate the witnesses' tunnels. The leader's machine lost 1 to 4 of its 8 cores to other tenants, as did the driver's and a quarter of the agents'.

The fleet loaded in 162 s, against 381 s [for release 0.2](distribution-under-load.md#100000-hosts) without sets. 713,178 probes found no violation, and no host dropped traffic.

| Phase, 10 s each | Accepted/s | Failed | Narrow | Wide, p50 / maximum |
|---|---|---|---|---|
| 1,000/s | 999 | 0 | 41 / 130 / 174 | |
| The same and a wide change every 2 s | 993 | 0 | 96 / 366 / 827 | 403 / 758 |
| The floor on that workload, nine minutes later | | 0 | 63 / 694 / 857 | 302 / 459 |
| 3,000/s | 3,006 | 0 | 91 / 479 / 1,451 | |
| `calm` | 1,386 | 0 | 129 / 867 / 1,427 | 681 / 1,746 |
| `rule-burst` | 2,984 | 20,949 | 923 / 1,754 / 3,121 | 851 / 2,288 |
| `refresh` | 718 | 5,385 | 1,056 / 3,618 / 5,354 | 5,192 / 10,046 |
| 10,000/s | 9,200 | 5,917 | 229 / 1,366 / 1,815 | |

The run found three faults that the swarm had hidden or left untraced:

1. **Admission took the network for a queue.** It refused 40% of `rule-burst` while the leader used under four cores. See [admission](admission.md#a-slow-network-is-not-overload).
2. **The collapse after the relays' restart is the product's.** With a 15 s lease, one fleet-wide patch a second took at most 12.8 s, and at most 35 hosts dropped traffic. With 5 s, patches took up to 46 s and 2,772 more hosts dropped 275,000 VM-seconds:
   47% for `no_session`, 36% for `late_renewal`, 12% for `lagging_rules` and 4% for `overdue_change`. Hosts were declared down while the relays still worked through their handshakes, at about 10,000 hosts a second.
3. **Many late hosts saturated the leader, without any fault.** A second load replaced the block list and about 10,000 policies, which kept the agents' machines busy. One change then took 118 s, and the leader took all of its relays for silent about 20 times.

The guess before the run was that the swarm had caused the second. It had not.

## Second run: 944bae7c

This commit has the [new admission](admission.md#a-slow-network-is-not-overload) and the [fixes for late fleets](reconnection-storms.md). The witnesses had four cores, and the lease was 15 s again.
**These machines were more disturbed than the first.** The agents' lost 1.4 to 1.8 cores on average, a third of them over two, and the driver's about three. No machine was replaced, and the two runs do not compare.

Epochwall and the floor took turns, with 15 s of 1,000 narrow changes a second and a wide change every 2 s. The floor ran beside the idle agents. One machine was still ending the floor's processes during Epochwall's second turn.

| Turn | Narrow | The floor's | Ratio of the p99s | Wide, p50 / maximum | The floor's |
|---|---|---|---|---|---|
| 1 | 281 / 7,754 / 11,232, and 1,029 refusals | 311 / 1,400 / 1,988 | 5.5 | 7,892 / 11,427 | 555 / 1,475 |
| 2 | 235 / 6,446 / 11,272 | 129 / 569 / 978 | 11 | 4,487 / 11,346 | 448 / 872 |
| 3 | 130 / 885 / 1,972 | 70 / 489 / 627 | 1.8 | 761 / 2,396 | 331 / 627 |

**The goal of 1.5 is missed in every turn.** The first run's single pair met it, at 0.53. In the first two turns the tail waited for retransmissions and fences, so for hosts that did not answer for seconds.
An agent's update costs several times a floor host's, so a machine that loses most of its cores falls behind with Epochwall first. That is inferred; the agents' machines were not profiled.

| Phase | Accepted/s | Failed | Narrow | Wide, p50 / maximum |
|---|---|---|---|---|
| 1,000/s | 989 | 0 | 92 / 305 / 601 | |
| 3,000/s | 2,949 | 0 | 239 / 677 / 1,082 | |
| `calm` | 1,381 | 0 | 303 / 1,485 / 2,244 | 1,217 / 2,737 |
| `rule-burst` | 2,783 | 19,861 | 1,526 / 3,031 / 4,949 | 2,346 / 4,157 |
| 10,000/s for 30 s | 3,986 | 146,970 | 8,134 / 18,256 / 19,748 | |
| `refresh` | 361 | 9,633 | 1,844 / 5,877 / 10,159 | 6,884 / 11,769 |
| `vm-burst` | 190 | 28,036 | 4,283 / 9,250 / 11,520 | 8,704 / 13,602 |

The driver itself was late: by 200 ms at the median of all operations. At 10,000/s most of the latency was in its hop.
The load took 254 s. 1,000,010 probes found no wrong verdict, stale version or second forwarder. **Twelve found a closed gate, and 199 hosts dropped 3,212 VM-seconds without an injected fault,** 59% of them after a late renewal.

**The new admission did not end the refusals of `rule-burst` here,** so only the simulation shows its gain.

With a lease of 5 s and one fleet-wide patch a second, every relay was then killed and started again:

| | First run | Second run |
|---|---|---|
| Slowest patch | 46 s | 22 s |
| Hosts that had a new patch at the client's first report, 10 to 25 s after the restart | 1 to 82 | 75,000 to 96,000 |
| The leader took all of its relays for silent afterwards | Once | Never |
| Hosts that dropped traffic; VM-seconds | 2,772; 275,000 | 4,416; 470,000 |

So the leader no longer collapses, and **hosts still drop traffic.** Four of the 60 machines had about 3,700 of those hosts, and each of the four at times lost half of its cores or more to other tenants in that minute, while its 1,667 agents made their handshakes.
A real host makes only its own. That does not show that real hosts are spared, so it stays a known issue.

## The answers

1. Not shown. On these machines even the floor's p99 varies between 489 and 1,400 ms, and Epochwall's was 0.5 to 11 times that.
2. The product caused the collapse, and that part is fixed. The drops are not.
3. Yes, they fail, with 208 agents on each core. In `refresh` the agents' machines were the busiest, and the leader used under half of its cores. A fleet with fewer agents to a core would answer it better, at several times the cost.

The two runs used about 405 core-hours.

## The history check with power losses

`epochwall check` of 6e2ad50d then ran for 461 s on 13 of the same machines, with 500 hosts and seed 2873594786. It had nine power losses: of a store node, an agents' machine, a zone (twice), all store nodes (twice), all relays, all witnesses and all hosts.
Each killed the processes, dropped the unsynchronized writes and cleared the runtime directories. The kernel's boot id stayed, so an agent saw a loss of its tables where a real reboot would have ended its guests.

It judged 93,491 writes, 80,965 reads and 1,939,260 probes, and the longest recovery took 7.6 s. No packet was wrongly allowed, and no write was lost. **The check failed, with 269 drops:**

| Reports | Finding |
|---|---|
| 233 of P2 | A gap dropped new UDP flows of about 25 VMs whose observe mode had ended 182 to 370 s earlier. That is safe and needless. By reading, the revision timeline is too coarse at 180 s, and restarted store nodes and agents lose it; 205 were on hosts that restarted after the store did. It is a known issue |
| 24 of P2 | An error of the judge: a flow that opens in a gap in observe mode needs both rules for its life, and not only while the gap lasts. Corrected |
| 1 of P2 | Not explained. It came during an abort, 0.17 s after the end of observe mode |
| 11 of P6 | Probes without an answer, all sent within 0.23 s to one machine, whose other answers then took up to 436 ms. The history cannot tell the tunnel from the host |
