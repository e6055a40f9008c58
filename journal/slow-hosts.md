# Slow hosts keep their leases

## Problem

At 30,000 hosts with sets, agents on CPU-overloaded machines dropped 246 VM-seconds, and 4,137 in the cold start, without any fault. That violates P6.
Probation and floors were suspected, and nothing recorded which. So agents now count dropped time by cause, and the benchmark reports it with the hosts on probation.

## Reproducing it

`scripts/benchmark_fleet.py slow-machine` gives 80 of 200 agents the lowest priority on one core beside two spinning processes, which leaves each about 0.5% of it.

| Attempt | Result |
|---|---|
| 80 agents on one core, beside 6 spinning processes at the same priority | One lapse of 35 ms, on a host without a floor or probation. This was the first hint |
| 12 to 100 spinning processes | No drop. They starved the benchmark's own store nodes and driver, so the agents had little to do |
| Agents at the lowest priority, two spinning processes | 972 to 2,493 VM-seconds in three of four runs, of which 63% to 87% were `late_renewal`. No host went on probation |

**Both suspicions were mostly wrong.** The agent has one thread. A link with a backlog never yielded it, so approvals lay unread in the socket. The timer that
reads them did not fire either, because each message repeated the renewal and moved the timer. And one update could hold a whole backlog.

## Changes

Dropped VM-seconds, each pair at the same time on two cores of a busy 32-core machine, one run each.

| Change | Before any change | With it and those above |
|---|---|---|
| Read due approvals before each message. A floor requires only progress. Probation counts only time without progress | 2,050 (1,779 late renewals) | 645 (418) |
| Apply an update 16 effects at a time, with reports and renewals between them | 2,493 (2,036) | 425 (152) |
| The same, in a scheduling group of high priority | 0, on a core that gave its agents 40% more time | 45, all `lagging_rules` |
| In a congested failure domain: no early floor, no probation, and 15 s to build | 972 (608) | 0, 0 |

The last pair ran in turn, with the high priority. From the second row on, the newer build also replaces sets in place and has a fifth of the wide set changes, so the rows do not
isolate these changes. The tests in `crates/protocol/tests/leases` do, for floors and probation: each rule has a mutation that they catch.

- **A floor named the newest change.** A host then had to clear its whole backlog in what was left of its lease. It now names the oldest, and whatever has waited 15 s.
- **An early floor also hurried builds.** A host that was 200 ms late had as little as 1.7 s to fetch and index the change, where a prompt one had 6.7 s or more.
- **Probation counted the age of a change**, so a host that was steadily 500 ms behind got 200 ms leases after 3 s. Hosts of one machine are also late in turn, which the
  check for a simultaneously late neighbor missed.

The cost is that a slow host delays its changes by its backlog, for up to 15 s and two leases, where it lost its traffic before.

Without the high priority, other work left some agents 0 to 4 ms of CPU time in 3.3 s, and they still lapsed. No design renews without running.

## Options that were not built

| Option | Why not |
|---|---|
| Renew on a thread of its own | It would outlast one long event too, but that thread must order itself against a new session, a new witness view and the reports. Short events were enough |
| Let the agent report its run-queue delay, and excuse that | It misses a machine whose network is what tenants overload. Lateness in one failure domain shows both |
| Combine approvals of different attempts into a majority | It helps only at a steady loss above about 30%, by calculation, and needs a larger lease model |
| Give 15 s to every host that builds | A host that cannot fetch would then cost four leases |

## The default lease stays 5 s

A 2 s lease had dropped nothing under faults. On the slow machine it dropped 5 VM-seconds in the cold start and 50 in the replay, where 5 s dropped none.
