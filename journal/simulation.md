# Simulating the protocol

## Problem

The state, leader, witness, relay and agent machines have no I/O and no clock, and had never run together. Real-process tests reach
a few hundred faults an hour and cannot repeat a failure. The races that matter need three or four faults within milliseconds.

## Options

| Option | Verdict |
|---|---|
| Run the tokio runtimes and openraft under a deterministic executor | Not built. It would cover the runtimes, but needs stand-ins for TLS, sockets, threads and disks, and spends its time in Raft. |
| An abstract model of grants and holders | Not built. It checks the design again, not the code. |
| **A discrete-event simulation of the real machines, with Raft as a log with terms** | Chosen. It has its own thin runtimes, so a bug in the real ones is out of its reach. |
| **An exhaustive search over the real machines, with leases assumed safe** | Chosen too. [lease-model.md](lease-model.md) covers the assumption. |

## The oracle

The oracle keeps its own ledger of what the accepted commands mean, and stands in for every datapath. From the protocol's state it
takes only whether a command was accepted, and the epochs that were issued.

- A simulated index is its own rule set. A gate is compared by content with the ledger, not by its version number.
- A paused agent counts as forwarding until its published deadline, because its workers may still run.
- Callers wait on every node that believes that it leads, and take the first acknowledgement.
- A gate that forwards outside its host's live session fails at once, before any change makes it wrong. This catches most lease
  mutations without the further coincidence of a second host or a change.
- Each report and each lease request is checked against the gates: every version that an open gate lacks must be in a lagging range, or above the claim.
- An upload's rules come from its author, by digest, and not from the chunks that were logged.
- A restore or a disk loss removes entries. Hosts may follow them until the log is verified, opens a session or acknowledges a change.
  Between a disk loss and then, only P3's single forwarder is checked, because revisions are issued twice.

## Bugs found in the protocol with stateless relays and direct witnesses

The simulation was ported after that protocol was written, and was its first fault test. Each fix has a scenario, and a mutation that
shows the scenario failing without it.

| Bug | How it showed | Fix |
|---|---|---|
| One update removed a VM and staged it again. The agent created the new connection table, and then dropped it. | P5 in 6 of 1,000 seeds | Gates and tables are published between two effects that change views. |
| After a disk loss, the store nodes' restarted witnesses renewed a host whose fence was lost, while its successor also forwarded. It lasted until the restore. | Suspected while writing the oracle, then scripted: P3 | A witness approves only once it has been registered in a verified log. Without dedicated witnesses, traffic now resumes a lease later after a total power loss. |
| A recovery took a witness's record of a claim from the lost era, or a floor, for the host's confirmation. The host then counted as verified, so its proof of the loss was ignored. | No convergence in 2 of 100,000 seeds | A recovery takes only a report or an expiry. |
| An agent with lost entries, whose host a second agent had verified, never gave up its session. | No convergence in 1 of 100,000 | It abandons a session that a verified log lacks, with its cached rules. |
| After the lease was cut from 10 s to 2 s, hosts that still renewed every 3.3 s counted as silent and were barred. | P6 in 5 of 100,000 | Silence counts from when a host's own lease is down to the present duration. |
| A host that received its floor in the last third of its lease closed the gate at once, without the few milliseconds for a fetch. | P6 in 2 of 100,000 | It gets half of what remains. |
| A fetch stayed with a relay that answered pings but reached no store node, until the floor closed the gate. | P6 in 1 of 100,000 | Each repeat takes the other relay. |
| An entry left the effect log before its hedge timer fired, so a lost effect was never sent again. | No convergence in 1 of 100,000, with an empty effect log | The leader then checks every host. |
| A replayed report replaced the newer one that a relay keeps, so the next leader never learned that a source had reached its target. TLS does not reorder so. | No convergence in 1 of 100,000 | The relay keeps the newest. |
| A source's recovery waited a lease for a target that had already been silent for one. | A scenario's limit of two leases | It does not wait for such a target. |

Two holes cannot be closed by a log that lacks the entries. The seeds therefore do not drop those entries unannounced, and the manual states both.

| Lost from the log | Result | Now |
|---|---|---|
| A witness set, in a restore | A host that is cut off with the newer set forwards after the new history has acknowledged a change (scripted) | The restore's first step stops every witness. |
| An entry that raised the longest lease | A host outlasts the suspension (1 of 100,000 seeds) | A restore takes `--lease-ms`. A disk loss has no such step, so the seeds turn it into a restore. |

Other kinds of failure were the simulator's:

| Symptom | Cause |
|---|---|
| No host forwards a staged VM | Its hypervisor had released it to a target that then died, where the source must not resume; or the releasing process had not reported its session yet. |
| Two hosts forward after a disk loss | The simulated callers placed VMs while the log was unverified. The API holds such calls back. |
| A lease outlasts a restore | The simulated operator judged from a log that had lost a witness set whether to stop the witnesses. |

Each of these runs is seeds 0 to 99,999, about 40 simulated days, and took 6 to 8 minutes on 9 or 10 threads of a loaded machine.

| Commit | Failures |
|---|---|
| 0b9b763 | 14: two of P5, eight of P6 and four of convergence |
| Just before 0316960 | 4. The oracle had begun to check P3 after a disk loss. Three were the simulator's. |
| a9cca55 | 1 of convergence |
| 85218c6 | None. Seeds 100,000 to 154,999 passed too, on the same protocol code. |

## Bugs found in the first protocol

Its relays held replicas and were the witnesses. This section and the next four describe it.

No run of the unmodified machines has broken P1 to P5. All five bugs cost availability. Each has a scripted test that fails
without its fix.

| Bug | How it showed | Fix |
|---|---|---|
| A new leader expired healthy hosts that were on witness leases, while their relays still waited on dead store links. It needs a lease under about 3 s. | P6 in 4 of 20,000 seeds, once P6 runs included 2 s leases | With witnesses, a leader bars nothing until relays have had the link timeout plus 1.5 s. |
| An open gate closed when the link to its relay failed just before a fetch. Detection took 0.2 + 0.3 lease, and the gate waits 0.5 lease. | P6 in 1 of 38,000 seeds that all checked P6, once they included one-way cuts | The agent renews every 0.05 lease while an open gate waits for a fetch. |
| A store outage 10 to 20 ms after a witness replacement dropped hosts for the whole outage. They had accepted the new generation, whose members had no floor table yet. | Suspected from reading; 3 of 200 scripted runs at each of those delays, none at 0 ms or from 30 ms on | Grants name a new set 200 to 400 ms after its installation. |
| A restarted relay loaded no replica until a leader greeted it, and refused agents throughout an election. | 147 connections by 12 hosts in one restart, against a limit of 144 | It loads at its start. |
| A gate stayed closed until its policies next changed. A policy was dropped and announced again during its build; a late fetch then patched the index, and no VM was given the result. | No convergence in 1 of 100,000 seeds (84141 at commit 449d40c) | A build whose rules are no longer cached is discarded. |

The third fix narrows the window without closing it. A session that opens within it starts at the new generation, and so do the
other renewals in its batch. A store that loses a new set's members before they get their tables has the same effect.

The simulation missed one bug that the real-process check found: hosts were barred while the whole store was partitioned from
every relay. The P6 runs stopped, paused or isolated the store nodes one by one, so no leader kept its quorum. They now include
that partition.

## Full runs

Each run is 100,000 seeds and about 39 simulated days, and took 4 to 5 minutes on 5 to 8 threads. None broke P1 to P5.

| Commit | Failures |
|---|---|
| 5d47421 | None. It had no slow snapshot loads and no large fleets. |
| 2294681 | 4 of P6. In two, the directory listed only store nodes, all fell silent, and the agent did not try its seed relays in time. The agent's concurrent search passes a scenario for that. |
| 449d40c | 3 of P6, and the closed gate above. |
| bffba82 | None. |
| 1473115 | None. Agents now keep a link that has timed out. |
| a696358 | None. It took 12 minutes on an overloaded machine. |

The three P6 failures at 449d40c had two causes. Each now has a scenario that fails without its fix.

- Seeds 48137 and 90467: an open gate closed after half a lease without its new rules, while no relay could supply them. That timer now
  runs only while a subscription delivers; [update-stream.md](update-stream.md) has the argument.
- Seed 58047: after a timeout, an agent settled for a store node's relay and never ranked the relays again once it had an answer. It was
  still there when that node was cut off.

## Tests of one machine

Some behavior breaks no promise when it is wrong, or needs an order of messages that the simulated network cannot be told to produce. These
tests in `crates/protocol/tests` drive one real machine by hand: report batching, an agent's deferred edits, the policy that is dropped during
its build, and the silence timeout after a bulk entry. Writing them found three defects that no seed could, because the simulated bulk loads
are small and the oracle does not judge latency.

| Defect | Fix |
|---|---|
| A bulk entry raised the silence timeout from 0.25 to 1 s for every relay, so one that had just been removed was listed again | The cutoff time never moves back |
| A bulk load of unplaced VMs did not raise it, because only VMs with a host were counted | Count writes to the VM table |
| A replaced subscription kept its entry in the pacing window for 10 ms, so 16 of them held up the other hosts' paced updates | Remove it with the subscriber |

A relay now paces only changes on 64 of its hosts or more, and a simulated cluster has at most 24, so the seeds exercise pacing only through subscriptions.

The first test of "a dead relay leaves although bulk entries continue" passed with no silence timeout at all: the lag timeout, also 1 s, removed
the relay. Only its mutation showed that.

## Failures that were the simulator's

| Symptom | Cause |
|---|---|
| A wait for an open gate never ended | The hypervisor had released that epoch to a later migration. That wait is now exempt only until the cutover. |
| A migration was refused after recovery | An uncommitted entry committed after the convergence check. Convergence now needs an empty tail. |
| A lease survived a restore | A scheduled repair restarted the stores during the restore's wait. |
| P6 at a 2 s lease after the leader rebooted | Dead connections stayed silent. A restarted machine answers with a reset. |
| P6 when a leader's disk stalled 2 ms after its election | Two failures at once, which those runs exclude. A transfer now gets 100 ms. |

## What made it stronger

The first version passed 60,000 seeds, which proved little: 13 of 123 [removed rules](protocol-mutations.md) went unnoticed in
6,000 seeds and the scenarios.

| Change | Gain |
|---|---|
| Wait for a fence, an expiry proposal or an election, then inject four faults; and require convergence with one host still dead (one commit) | Three survivors fell to random seeds. Expiries per seed rose from 0.6 to 1.0, and simulated time from 15 to 33 s. |
| Scripted races | The other survivors, apart from one redundant rule. Two scripts and one mutation were themselves too weak at first, which only running them against the mutation showed. |
| More kinds of single failure in the P6 runs | The first two bugs above. |

A seed that catches a mutation after thousands of others is luck: two such catches, at seeds 2,245 and 5,029, vanished with the next
change to the simulator, and needed scripts.

## Exhaustive search

`check_grant_model` starts with one VM forwarding on the first host. It explores every order of commits, deliveries of effects, index
builds, handoffs, hypervisor releases and timeouts, with deletion and id reuse. It checks P1 to P5 in every state, and convergence in
every state that has no internal step left. There is one leader, and reports reach it at once.

| Hosts | Placement commands | Rule changes | Expiries and restarts | States | Time | Violations |
|---|---|---|---|---|---|---|
| 2 | 1 | 2 | 0 | 58,156 | 3 s | 0 |
| 2 | 1 | 0 | 2 | 186,005 | 7 s | 0 |
| 2 | 1 | 1 | 1 | 221,757 | 11 s | 0 |
| 2 | 2 | 1 | 0 | 374,371 | 28 s | 0 |
| 2 | 2 | 0 | 1 | 672,895 | 44 s | 0 |
| 2 | 3 | 0 | 0 | 441,764 | 49 s | 0 |
| 3 | 2 | 0 | 0 | 102,267 | 9 s | 0 |
| 3 | 2 | 1 | 0 | 7,558,141 | 582 s | 0 |

These searched the first protocol, on 3 threads of an overloaded 32-core machine, at commit 8d1f53b. Each further command multiplies the states by 20 to 130,
because states with different logs never merge. Three hosts with three placements did not finish in 15 minutes.

The present protocol has more states, because effects in flight and a floor's timeout are steps too. On 10 threads at commit 2a008e5:

| Hosts | Placement commands | Rule changes | Expiries and restarts | States | Time | Violations |
|---|---|---|---|---|---|---|
| 2 | 1 | 1 | 1 | 906,138 | 26 s | 0 |
| 2 | 2 | 1 | 0 | 661,151 | 25 s | 0 |

The machines do not implement `Hash`, so an agent is identified by its `Debug` text, without two message counters. The first
search never ended: a timeout step stayed enabled for a deleted VM, and advanced the clock forever.

## A VM that leaves a host and returns

Seed 10136 broke P2 once a migration's target kept its confirmed rule version. The VM left a cut-off host, a change was acknowledged without that host, and the VM was placed on it again.
The host got one whole state in place of the removal and the new grant, kept its old version, and opened it on a handoff. A whole state now discards a VM of which it shows none of the host's earlier grants.

## A replaced set after a restore and a recovery

Three of 100,000 seeds (63427, 75126, 88346) did not converge within 40 s. Each had a power loss during a restore's suspension, a dead host, and a replaced witness set.
The attestation cost 30.5 s, and the set's 10 s wait began only after it, because sessions that lost entries opened may use any set. But the verification already
outlasts those sessions' leases. The wait now starts once the known sessions have left the set, and only the retirement itself waits for the verification.
