# Latency on one machine

## Problem

The goal for a narrow change is 2 ms at the median and 10 ms at p99. The floor that was derived beforehand, one `fdatasync`
and eight messages, is 0.65 ms. The storm at 1,000 hosts measured 3.3 ms and 7.6 ms.

All figures are from an otherwise idle 32-core virtual machine unless stated, as p50/p99 in milliseconds. They come from
`scripts/benchmark_fleet.py storm`; [performance.md](../docs/performance.md) has the current ones.

## Where the time goes

A temporary build wrote a timestamp and the revision at eight points in every process; one machine has one clock. The sample is
1,606 narrow changes at 1,000 hosts, which reached 31 hosts at the median and 248 at p99. Tracing cost about 0.1 ms.

| Stage | p50 | p99 | Thread wake-ups |
|---|---|---|---|
| Client, TLS, HTTP and parsing, both ways (the remainder) | 0.60 | | 2 to 4 |
| Commit, until `apply` starts; `fdatasync` is 0.39/1.71 of it | 1.15 | 2.14 | 6 |
| Apply, and finding the holders | 0.05 | 0.29 | 0 |
| Feed, until the first relay has the entry | 0.10 | 0.84 | 1 |
| Relay, until its last write starts; the first starts after 0.09 | 0.79 | 3.21 | 1 or 2, and one per host |
| Delivery to the last agent | 0.19 | 0.62 | 1 |
| Agent: patch, publish, write the report | 0.08 | 0.38 | 0 |
| Report, through the relay and the leader to the handler | 0.26 | 2.85 | 2 |

The derived floor was wrong in two ways. It counted messages, and a change passes about 15 sleeping threads in series. It also
assumed one host: each of the 41 needs a write that runs the receiver's half of TCP and wakes a core.

## Options at 1,000 hosts

Three rounds of 6 s, each option alone against the default, in turn.

| Option | Narrow p50 | Narrow p99 | Wide p50 | Relay CPU, % | Agent MiB |
|---|---|---|---|---|---|
| Default | 3.42, 3.29, 3.30 | 7.75, 7.59, 7.59 | 14.1, 11.9, 11.6 | 47 | 4.9 |
| 2 relay reader threads instead of 8 | 3.24, 3.25, 3.16 | 9.73, 9.33, 9.39 | 16.3, 14.9, 16.5 | 39 | 4.9 |
| 2 store threads instead of 8 | 3.41, 3.56, 3.15 | 8.14, 8.67, 7.50 | 13.6, 13.3, 12.8 | 48 | 4.9 |
| Batches under 4 KiB applied on the Raft thread | 3.37, 3.64, 3.17 | 7.75, 7.85, 7.82 | 12.4, 12.3, 13.2 | 47 | 4.9 |
| One writer per 2 messages instead of 8, one update per lock | 3.37, 3.59, 3.41 | 8.00, 8.26, 8.11 | 12.1, 11.8, 14.8 | 58 | 4.9 |
| No pacing | 3.42, 3.46, 3.37 | 8.79, 8.10, 7.71 | 10.6, 12.2, 13.4 | 48 | 4.9 |
| mimalloc 2.0, preloaded | 3.51, 3.40, 3.40 | 8.33, 7.84, 8.27 | 11.9, 11.9, 14.7 | 48 | 7.2 |

None was kept.

- Fewer readers were the favourite, since most of the relay's CPU time is the kernel waking threads. They save 17% of that CPU and
  0.1 ms at the median, and cost 1.8 ms at p99 and a third on wide changes. Readers also write the paced updates.
- `malloc` and its helpers are 13% of an agent's profile, but another allocator gains nothing. The likely cause is that an agent
  sleeps between updates and finds every cache line cold, whichever allocator owns it. jemalloc, on a loaded machine with 100 hosts,
  used 6% less agent CPU and 18% more agent memory.
- Folding edits into the agent's rule set lazily was not built. The profile is flat: no function of ours exceeds 2%, and copying
  the edited chunk is 0.8%. An update costs the agent three system calls, which is the minimum with epoll.

Two more guesses, in three later rounds of 5 s:

| Option | Narrow p50 | Narrow p99 | Gap p50 |
|---|---|---|---|
| Default | 3.69, 3.31, 3.09 | 8.73, 8.52, 7.31 | 0.38, 0.34, 0.35 |
| Twice as many writers, woken after the lock is released | 3.82, 3.40, 3.41 | 9.00, 9.31, 7.99 | 0.43, 0.34, 0.36 |
| A `SCHED_IDLE` spinner on every core, so that none halts | 3.50, 3.49, 3.35 | 10.16, 10.47, 10.15 | 0.30, 0.28, 0.29 |

The spinners tested whether waking halted virtual cores explains the median. It does not, or they cost as much as they save. The 2 ms
goal stays missed: no single stage holds the 1.3 ms, and the commit alone takes more than half of the goal.

## CPU time

CPU time can be compared on a loaded machine if both variants run at once. Three pairs at 200 hosts, in percent of a core:

| Change | Agent | Relay | Decision |
|---|---|---|---|
| Agents visit only the affected VMs (`32bfce2`) | 0.77→0.66, 0.76→0.66, 0.76→0.66 | Unchanged | Kept. Its latency gain is below the noise |
| Fat LTO with one codegen unit | 0.79→0.72, 0.73→0.67, 0.75→0.68 | 39→37, 33→32, 36→34 | Not the default: the build took 6.5 minutes instead of 1.5 |

## Pacing at 10,000 hosts

Pacing gains nothing at 1,000 hosts. At 10,000, a wide change saturates the machine for 4% of the time, so the narrow changes that overlap
it are the p99. The slowest ones spent 4.7 ms in the commit, 10 ms in the feed, and the rest of their 55 ms in or beyond the relays. One
cluster, one run of 8 s per row, with the relays restarted in between:

| Window per relay | Narrow p99 | Narrow p50 during a wide change | Wide p50 |
|---|---|---|---|
| Unlimited | 45 | 32 | 65 |
| From the mean idle round trip, at least 24 (the first run, with relays tracing; 34 and 50 in separate runs) | 60 | 40 | 81 |
| 24 | 20 | 17 | 71 |
| 4 | 12 | 7 | 120 |

The adaptive window was no better than none, although its minimum, used as a fixed size, halved the p99. Slow samples had presumably
inflated the mean, so `c520807` sizes the window from a low quantile. A smaller window trades the wide change's time for the narrow p99.

That guess is not confirmed. Two fresh clusters with the low quantile gave a narrow p99 of 38 and 27 ms and a wide p50 of 82 and 66 ms;
before it, 50 and 34 ms, and 77 and 59 ms. The ranges overlap, and neither reaches the fixed window's 20 ms. The fixed windows ran on a
cluster that had been up for longer, which may be part of their gain. The message budgets of `8d565e0` left 3,000 changes/s at 39/134.

## Open

- At 3,000 changes/s the median is 38 ms while the nodes use about half of the cores. The driver keeps each policy's changes in order,
  which may be the limit; it was not traced.
- An abusive tenant raises the others' p99 only in its first seconds, in which the driver also lags by up to 42 ms. Its initial burst
  allowance and the driver's new connections were not told apart.
- The gap is 0.35 ms with empty connection tables, 1.3 ms with 1,000 busy connections and 89 ms with 100,000, after 200 ms of pre-copy.
  It was not traced. The source copies changes only every 100 ms, and the handoff waits behind the last of them.
