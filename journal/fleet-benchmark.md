# A load generator that measures milliseconds

The goal for a narrow change is 2 ms at the median, under open-loop load, with every answer checked. Whatever the driver
spends on timing, ordering and checking lands in that figure.

Unless stated, figures are from `bench fleet --scenario steady --hosts 50 --duration 5`, three alternating runs per
variant, on a 32-core virtual machine with a load average of 36 to 64 from other work. That noise moved the median
acknowledgement between 2.8 and 9.4 ms whatever the variant, so the variants are compared by schedule lag and CPU use,
which were stable.

## The timer

| Option | Schedule lag p50, ms | Driver CPU, % of a core |
|---|---|---|
| tokio's `sleep_until` | 1.29, 0.71, 1.24 | 15, 14, 19 |
| A timerfd for the last 3 ms | 0.14, 0.13, 0.21 | 16, 15, 18 |
| The same, again beside the next row | 0.14, 0.14, 0.15 | 15, 16, 16 |
| A timerfd 120 µs early, then a spin (chosen) | 0.04, 0.04, 0.05 | 16, 17, 16 |

tokio's timer alone would have used half of the goal. The timerfd wakes a runtime thread directly, and what remained was
that thread's wake-up. Subtracting the lag from the latency was rejected: a driver that falls behind would then hide
queueing. The lag is reported instead. A dedicated timer thread was not built, because it adds a second wake-up.

## Commit order without waiting for enforcement

The next change to a policy must follow the previous one's commit, but a waiting call answers only at enforcement.

| Option | Cost |
|---|---|
| Wait for the acknowledgement | One silent host stalls a policy's later changes for a lease, and the load is no longer open-loop. Not built |
| Always `wait=false`, then `GET /v1/changes/{revision}` | Driver CPU 19, 18, 20%; leader 50, 46, 48%. It measures two calls where a user makes one |
| One call, and two only when needed (chosen) | Driver CPU 16, 15, 18%; leader 45, 44, 47% |

The schedule is known in advance. A write whose successor is due within 20 ms goes in two steps. Any other is one call;
if it is still waiting when its successor is nearly due, it is repeated under its idempotency key with `wait=false`.

Ordering has a limit of its own: a policy takes one change per commit round trip. At 3,000 changes/s on 50 hosts, the
busiest policy gets about 400 changes/s. The three runs had medians of 4, 52 and 475 ms, the slow ones with a schedule lag
p99 of 37 and 276 ms, so they were short of CPU. The driver took one core in the run that kept up.

Policy changes have since become single [pipelined](api-pipelining.md) calls. The two-step form remains for a VM's events, whose
successors need the commit's result, and for a new policy that a VM is about to attach.

## Checking

Judging a probe when it arrives needs the rules at its version, which may include a change whose own answer is still in
flight. The driver therefore only records, and afterwards sweeps changes and probes together in order of revision. That
needs one copy of the rules, and nothing during the run.

| Probes per narrow change | Probes | Driver CPU, % |
|---|---|---|
| 0 | 0 | 10, 12, 11 |
| Up to 4 (chosen) | 5,780 | 16, 15, 18 |
| Every affected VM | 14,950 | 21, 26, 22 |

A narrow policy may be on 30,000 VMs in the full fleet, so probing all of them would be a load of its own. Each kind of
violation has a unit test that provokes it, and an end-to-end test changes a policy behind the benchmark's back.

## Partitions without root

Network namespaces and packet filters need privileges, and a fault switch inside the nodes would test a different
program. Each node instead has its own loopback address and advertises a proxy, which knows the sender by its source
address. The proxy holds bytes back instead of dropping them, because TCP would retransmit them. The kernel still
acknowledges what the proxy has not read, so a node cannot rely on TCP's timeouts to notice the partition. Proxies add a
hop to every link, and are used only for workloads with partitions.

## Cleaning up

`PR_SET_PDEATHSIG` follows the spawning thread, not the process, and removes no files. A cluster's owner instead holds a
pipe to a waiting `dev down`, which the kernel closes even after SIGKILL. `dev down` recognizes nodes by the key path in
their command lines: a recorded pid misses a node that was restarted by hand, and may since belong to another process.

## A wrong guess about the workload

The first estimates assumed that a narrow change reaches 15 hosts. The fleet's own ratios (600,000 VMs, 3.3 policies
each, 40,000 policies) give about 50 VMs per policy, and the generated storm reaches 41 hosts per change at 1,000 hosts.
For etcd, where each acknowledgement is a write, that is 12,000 writes/s instead of 4,500. Its driver runs either shape.

## Writes that share a revision

The check orders writes that share a revision by their events, and reports one that changes the rules. A differential test compared it with
the order of sending, on seeded histories of up to 8 writes (pipelined, no-op, refused and unknown) with 11 kinds of corruption. The first
version was weaker in one case: any unknown write to the policy, even a later one, excused the conflict, where the old check could still
report a wrong verdict. An unknown write now excuses only revisions that the driver had not seen when it was sent.

Of 10,000 correct histories the old check reported 708, and the new one none. Of 60,546 corrupted ones they reported 38,477 and 45,128. The
367 that only the old one reported were its false `lost_change`: a replay of every outcome of the unknown writes explained their writes.
Neither check knows a policy's revision after the load, so a first change that repeats that revision passes.
