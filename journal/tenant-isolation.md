# Heavy tenants and overload

Unless a section says otherwise, the tables are from `scripts/benchmark_tenants.py` on an idle 32-core AMD EPYC VM, without link-time optimization. Each cell has three runs; times are in ms.

## Refusing before the queue is long

**Problem.** Beyond about 3,000 changes/s at 1,000 hosts, calls timed out. Tenants were refused only with 1,024 waiting changes and many hosts 300 ms behind.

A fixed limit on waiting changes would also refuse everybody while changes wait for one failed host. So the limit falls only while most *completed* changes
took over 50 ms, and a tenant's first 10 writes per second are exempt. A write whose predecessor was refused gets 429 at once, instead of 424 after 250 ms.
These two changes were not measured apart, nor against their parent commit on this machine.

`rates --rates 6000 12000 --seconds 6` at d971e0c. No call failed and nothing was dropped.

| Offered per second | Variant | Accepted per second | Their p99 | Refusals' median | Their p99 |
|---|---|---|---|---|---|
| 6,000 | **The limit** | 3,676, 4,121, 4,072 | 354, 314, 326 | 17, 9, 12 | 544, 358, 544 |
| | With the two rejected changes | 4,077, 4,233, 4,338 | 352, 355, 318 | 10, 8, 10 | 484, 593, 553 |
| 12,000 | **The limit** | 3,872, 3,931, 3,990 | 354, 393, 387 | 14, 32, 17 | 268, 315, 258 |
| | With the two rejected changes | 3,723, 4,028, 4,455 | 290, 307, 402 | 18, 13, 25 | 257, 276, 304 |

The goal of 10,000 changes/s is missed. At 4,000 the agents use 15 cores, the relays 3.5 and the store nodes 4, so in proportion the goal needs over 50 cores.
The store's one lock was not split, and its share of the wait was not measured.

On a machine with a load average of up to 117, two runs at 10,000/s still failed 2% and, under `perf`, 83% of their calls. The profile included TLS handshakes:
a client opens a connection for each outstanding call. The first rejected change moved the API's handshakes to threads of their own. The ranges overlap on the idle machine,
and it was not tried on a starved one.

## Six heavy tenants

`neighbors --cases six-writers six-mixed --families ipv6 --restart no --seconds 5` at d971e0c. The p99 of a one-rule change, whose goal is 15 ms:

| Case | Uncommitted upload chunks | On the heavy tenants' host | On another host |
|---|---|---|---|
| Control | | 3.8, 3.8, 3.3 | 3.8, 4.0, 3.4 |
| `six-writers` | **6** | 17.1, 19.0, 17.6 | 18.7, 21.3, 20.1 |
| | 3 | 17.8, 15.1, 18.1 | 18.2, 17.1, 17.8 |
| `six-mixed` | **6** | 14.4, 17.2, 17.4 | 16.6, 16.0, 15.3 |
| | 3 | 14.6, 14.4, 17.6 | 16.0, 13.6, 15.9 |

Another host is delayed as much, so the cause is not the agent. The guess was the chunks ahead of a small entry. The second rejected change halved their window,
in the same build as the first. It gains at most about 2 ms, misses the goal too, and doubles the chunks' round trips.

### Spacing the chunks

These runs are from the same machine at a load average of 80 to 300, one each, with `six-writers` and IPv6. A temporary build timed each proposal. With the data in
memory the p99 was still 19 against a control of 6, so the disk was not the cause. The six tenants kept the window full: a chunk took 5.3 ms to commit, and 2.3 alone.
A small write waited as long as a chunk. Applying a chunk took only 0.2 ms; the rest is its transfer, storing and decoding.

| Variant | p99 on the same host | Control | A small write's commit, p99 | Heavy requests |
|---|---|---|---|---|
| In memory: a window of 6 | 24.9 | 10.5 | 10.7 | 137 |
| A window of 1 | 17.0 | 9.7 | 7.3 | 103 |
| A window of 1, and a pause as long as each commit | 11.5 | 9.0 | 6.7 | 56 |
| On disk: a window of 6 | 53.3 | 13.2 | 17.3 | 125 |
| **A window of 6, and one chunk every 4 ms after a burst of 8** (a24d587) | 19.4 | 15.2 | 12.3 | 78 |
| The same, every 8 ms | 17.3 | 15.0 | 10.3 | 43 |

A smaller window still keeps the log busy all the time, which is why halving it had gained so little. A rate leaves gaps, and its burst spares a rare replacement the
round trips of a window of 1. At 4 ms uploads get 32 MB/s, which covers the sustained quota of seven tenants, and they are spaced only for a second after another write.
The six tenants lose 38% of their requests during their bursts. [performance.md](../docs/performance.md#other-tenants) has three runs: 31 of 36 figures meet the goal.

Real-time priority for the whole cluster was meant to stand in for an idle machine. It gave stalls of 200 ms instead, which were not traced.

With a restart, the successor loaded its state in 1 to 4 ms, and at most one change took over 15 ms because of it. The earlier 80 to 135 ms also appeared on another host, and in controls
on the busy disk. Staging on the restarting host took up to 80 ms in memory, and 393 on the busy disk. By reading, the successor can listen for handoffs only once its predecessor has exited, and the source then
waited at least 20 ms to reconnect. That delay now starts at 2 ms, which was not measured. Passing the listening socket to the successor would remove the wait for the exit.

## A replacement of 20,000 rules

`author` and `fleet --seconds 30` at 2e3873f.

| Figure | Measured | Control |
|---|---|---|
| Its median on one host, against 6bbaf7d | 45, 49, 54 | 40, 40, 42 |
| Its median on 1,000 hosts, against 6bbaf7d | 755, 699, 678 | 284, 258, 274 |
| On 1,000 of 3,000 hosts: the narrow p99 in the second after its request, against the usual p99 | 19.1, 14.6, 15.7 | 12.0, 10.9, 11.6 |
| The same in the second after its answer | 11.4, 12.2, 11.2 | 12.0, 10.9, 11.6 |

Other tenants were protected, but on 1,000 hosts the author missed the goal of 1.25 times the release. The cause was the relays' [window of bodies](body-window.md).
On one host, parsing and planning take 37 ms of CPU time, with a flat profile. A second pass that decoded every rule was removed, which was not measured by itself.

## Takeovers

The predecessor blocked its event loop while its successor indexed every policy. It now sends the rules first, and then their deltas in rounds, while it still applies changes.
It blocks once a round has at most 2,048 rules, or after 3 s. The successor continues unfinished preparations.
In the same commit, later messages overtake a large one that is being decoded, and a prepared body is fetched on the link that carries no updates. None of these was measured by itself.

## What remains beside six heavy tenants

On an idle machine, 32 of 36 p99s were within 15 ms, and the others at most 16.4. A trace of context switches explained the slowest changes of one run:

| Cause | Delay |
|---|---|
| The six tenants' requests of 17 MB arrive at once. Their clients and the threads that decrypt them wake each other on a few cores, and preempt the others | 4 to 12 ms per wake-up |
| A thread that grows its heap waits for the process's `mmap` lock | 5 ms |
| Paravirtual spinlocks in the Raft thread's socket calls | 2 to 3 ms |

So the chunks in the log are no longer the cause, and further limits on them gained nothing. `six-writers` with IPv6 on an idle machine, without LTO, three runs of 4 s:

| Variant | p99 on the same host | On another | Heavy requests |
|---|---|---|---|
| **A window of 6 chunks, one every 4 ms** | 12.9, 15.4, 18.3 | 18.3, 17.4, 15.1 | 62 to 64 |
| A window of 1, one every 4 ms | 11.9, 15.2, 18.0 | 12.8, 12.4, 17.8 | 61 to 62 |
| The same, with glibc's heaps padded to 64 MiB | 14.1, 17.3, 18.4 | 17.8, 14.2, 17.4 | 59 to 63 |
| A window of 1 without spacing | 11.9, 13.6, 16.4 | 18.7, 15.0, 16.7 | 87 to 94 |

Chunks of 32 and 64 KiB were no better on a busy machine.

The author's ratio to 0.1 sits near its goal of 1.25. On a busy machine it was 1.06, 1.18, 1.20 on one host and 1.17, 1.02, 1.15 on 1,000. At `2279cee` on an idle one it was 1.45, 1.25, 1.07 and 0.69, 1.03, 1.27.
An upload has four rounds of commits where 0.1 had one.
