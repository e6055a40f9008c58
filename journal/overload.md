# Keeping leases under overload

## Problem

Two loads made healthy hosts drop traffic. Nothing was wrongly allowed in either.

- A cold start of 600,000 VMs on 40 machines cost 900 to 2,100 hosts their lease, for 4,800 to 16,200 VM-seconds.
- 2,500 agents with their stores and relays on one 8-core machine, which is the density of 10,000 on 32 cores, lost every
  link while loading. **Three of four such clusters were still down ten minutes later**, with no load but their own retries.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The agents starve the relay on their machine | Relays at `nice -10` | 5,850 VM-seconds instead of 5,034. It was true, but only the second cause |
| Relays fall a second behind | Hold each bulk entry until they are within 128 KiB | 4,814. An entry of 5,000 VMs is one step, however few are in flight |

Both were tested without any log of why a relay left the directory. Adding that log, and one of each agent's primary relay,
showed the cause in the first run. Both logs stayed.

## Bulk entries

A relay needs 20 to 30 µs per VM, so an entry of 5,000 VMs held its lock for 100 to 150 ms, and the loader kept eight in flight. Two in
a row exceed the 250 ms after which the leader drops a relay. Every relay left and rejoined the directory many times; the agents
changed their primary 260,000 times, and each change repeated their fetches.

| Option | Verdict |
|---|---|
| Split a bulk load into small entries | The API promises that it is atomic |
| Renew from a second table with its own lock | The relay would keep heartbeating while its replica is stuck, and the leader has the same lock |
| Build indexes at a low priority | It would slow an agent's restart on a busy host, to suit a test in which 833 hosts share a machine |
| **Admit one bulk entry at a time, and allow 1 s of silence while relays or hosts work on it** | Chosen |

| Step, on 40 machines | Dropped VM-seconds | Every gate open |
|---|---|---|
| Before | 16,231 | 106 s |
| One entry at a time, 1 s of tolerance, and one table write per new VM instead of two (not measured apart) | 1,080 | 159 s |
| The benchmark loads hosts in a shuffled order | 0 | 105 s |

The last step changes the benchmark, not the product. In the order of their names, all 833 hosts of one machine received their VMs within two
seconds: about 25 core-seconds of indexing on 8 cores, beside the relay and the network's tunnel, while 35 machines were idle.

The product's answer to that is backpressure, which the single machine needed anyway: the next entry now also waits until 80% of the
previous one's hosts have indexed their rules, for one lease at most. A closed gate never delays an acknowledgement, so until then
nothing had told the loader that hosts were behind.

## The handshake collapse

In the stuck clusters, 3,100 connections per second were opened and none completed. Each listener had 1,000 in its backlog and 512 in progress.

1. **The key exchange was P-384.** It was 50% of all CPU time. rustls 0.23.49 lists it first for ring; X25519 had been
   assumed, and the "1 ms per handshake" was never broken down. Listing X25519 first gained nothing, as a later profile showed: the server
   ranks the groups itself. P-384 is no longer offered, and the table below predates that.
2. **The listener served the oldest connection first.** With a backlog, every client that gets a turn is about to time out, or is evicted
   after 1 s while it waits for the server's own threads. Skipping closed clients, the earlier fix, only trims the queue to that point.
   It now starts the newest first, and only while no started handshake waits for a thread.
3. **An agent closed a link that had not answered for 1.5 s.** That turns a slow relay into a handshake, at the worst moment. The agent now looks
   for another relay as before, but keeps renewing on the old link, and restores it if it answers.

| Step, on four 8-core machines | Recovered | Hosts' lease outages while loading | Primary changes |
|---|---|---|---|
| Before | 1 of 4 | | |
| 1 and 2 | 4 of 4, after 20 to 45 s | 1,081 to 2,582 | 16,000 to 22,000 |
| 3, and waiting for the hosts' indexes | 4 of 4 | 0, 0, 0 and 142 | 10,000 to 14,000, and 30,000 |

The steps within a row were not measured apart. In the run with 142, a relay was dropped after the tolerance had ended, while hosts were still
fetching; the tolerance now lasts until they are done.

## Restarting every relay

At 30,000 hosts, with the relays down for about 1.3 s, nine hosts reconnected 10 to 113 ms too late for their lease and dropped 8.9 VM-seconds.
Every listener had closed waiting connections. There were four causes:

- An agent opened two links at once, so half of the handshakes were for standby links. It now opens one, and the other at least a second later.
- An attempt whose first packet was lost held one of two slots for 1.5 s. The next attempt now starts after about 0.5 s.
- The best relay's backoff had reached 0.8 to 1.6 s when it returned. Without a link, it now stops at 0.4 s.
- The listener kept 512 waiting connections, fewer than a relay's hosts. It now keeps 2,048.

A first version made one attempt per 200 ms round. With half of the relays refusing, that leaves nine attempts in a lease, and by arithmetic 15 of 30,000 hosts without
a relay, so the rate of attempts stayed as it was. A unit test then showed an agent trying only 8 of 36 relays in 4 s: the rule that keeps the best relay first had applied to
whichever relay was available.

Seconds from the kill until an agent had a relay, as the range over 36 machines. The relays started at 1.1 to 1.3 s, and a lease has 4 to 5 s left.

| Build | A machine's median | Its slowest | Dropped VM-seconds |
|---|---|---|---|
| Before, on other machines | About 2.2 | About 4.3 at most | 8.9 |
| These four changes | 1.3–2.0 | 2.5–3.5 | 0 |
| Without P-384 too | 1.1–1.7 | 2.1–3.5 | 0 |

The load of 3,000 changes/s is in [relay-threads.md](relay-threads.md), and the time until changes resume in [recovery-time.md](recovery-time.md).

## Relays that are all behind

A cold start at 30,000 hosts dropped 17 VM-seconds, after several that dropped none. Its leader lost 30% of its CPU time to other tenants, and its feed fell over a
second behind for every relay. Two rules then worked against each other:

- Large writes waited only for the *healthy* relays. With none left, nothing held them back, and the lag grew to over five seconds.
- The leader refuses the lease of a host that leaves a change unapplied for a whole lease. It excused hosts while most relays were *loading*, but not while they were behind.

The first clue was false: all three hosts that logged an outage had tried the same standby relay first. Other hosts' logs showed that four relays in turn gave no answer, which
only the leader can cause. While the directory is degraded, large writes now wait for every responsive relay, and hosts are excused until those have caught up.

A unit test covers both. The one cold start since then dropped nothing, but its leader was not starved. A run with the stores' links capped, which was meant to
repeat the condition, never started its cluster.

## Starved machines

A 200-host storm on a machine with a run queue of 60 once reported one violation, whose kind was not kept. To find it, 88 storms ran with all nodes on one core
beside up to 30 busy loops, half of them on `48be42e`. Six reported violations, two of them on the newer code, and all were `closed_gate`: hosts without CPU time
lost their lease. None had a wrong verdict, a stale version or a lost change. The original is probably of that kind, but that is not proven.
