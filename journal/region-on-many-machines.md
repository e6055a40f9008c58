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
