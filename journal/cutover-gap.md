# The cutover gap of a busy VM

## Problem

The goal is a p99 of 1 ms with up to 1,000 tracked connections. Under 100,000 packets/s, `scripts/benchmark_fleet.py gap 1000` gave
1.3 / 2.7 ms (p50 / p99), and `gap 100000` gave 89 / 152 ms. The reported gap is a round trip on the source's clock: from the
update that revokes its grant until the target's confirmation.

All figures are from four cores of a shared virtual machine, which ran three stores, two relays, two agents and the driver. Each is
from 100 migrations, so a p99 is the second-worst sample and varies by a factor of two or more between runs.

## Floor

Two processes that sleep in `epoll_wait` and exchange 64 bytes over loopback TCP every 50 ms, on the same cores, need 80 µs one way
and 149 µs for the round trip (p99: 375 to 447). Nearly all of it is waking an idle virtual CPU.

## Trace

A temporary build recorded `CLOCK_BOOTTIME` at each stage in both agents. Medians in µs:

| Stage | Before, 1,000 | Before, 100,000 | After, 1,000 | After, 100,000 with churn |
|---|---|---|---|---|
| Source: apply the update, close the gate | 35 | 36 | 36 | 42 |
| Source: drain the workers | 1 | 1 | 1 | 1 |
| Source: stop the load generator | 22 | 23 | 20 | 22 |
| Source: export the changes (their number) | 7 (0) | 43 (1,088) | 6 (0) | 21 (93) |
| Encode, TLS, write, wake the target, decode | 96 | 190 | 100 | 191 |
| Target: merge | 4 | 58 | 4 | 15 |
| Target: open the gate | 20 | 22 | 20 | 24 |
| **Target: start the load generator** | **751** | **85,657** | 23 | 28 |
| Confirmation: write, wake the source, read | 98 | 161 | 78 | 132 |
| Neither gate open | 152 | 389 | 160 | 288 |

The last column comes from a noisier minute than the others.

**Nearly all of the reported gap was the benchmark's load generator.** Opening a gate under `--synthetic-rate` built the whole
stream, three frames per flow, on the agent's thread: after the gate had opened, but before the confirmation was sent. No real port
ever waited for it.

It hid two real effects, and so did the benchmark:

- Its pre-copy lasted exactly 200 ms, two intervals of the staged copy, so a cutover always came just after a copy. The pre-copy is
  now 200 to 300 ms, and a second series cuts over directly after staging, as `vm migrate --to` does.
- Its connections never changed state. `--synthetic-churn` resets and reopens them, about 19,000 per second.

## What each change gains

One build with a switch for each change; 100,000 connections; p50 / p99 in ms. Each row adds one change to the row above.

| Change | After a pre-copy | After a pre-copy, with churn | Directly after staging |
|---|---|---|---|
| None | 83 / 105 | | 102 / 150 |
| The worker generates each batch of the stream in its turn | 0.53 / 2.1 | 0.73 / 3.8 | 38–43 / 52–54 |
| A backlog of 128 changes wakes the staged copy | | 0.32 / 1.4 | 40 / 53 |
| Staging waits until the kernel has accepted the table (replaced) | | 0.33 / 1.1 | 6–12 / 20–26 |
| Staging waits until the target has merged the table | 0.37 / 1.2 | | 0.40 / 1.6 |

With 1,000 connections, the first change alone gives 1.07 to 0.28 ms at the median.

**The backlog.** With one copy every 100 ms, the handoff carried whatever had changed since: a median of 1,261 records and up to
2,540, in proportion to the VM's connection rate. Now the worker wakes the source's copy task once 128 changes are waiting, and the
handoff carried a median of 93 and at most 192. Copies are at least 1 ms apart, so a VM that opens more than about 100,000 connections
per second still leaves 1 to 2 ms of changes. A fixed interval of 1 ms was not built: it would wake both agents of every staged VM
for the whole pre-copy, even if the VM is idle. The 100 ms timer stays, because a target whose source dies needs the few changes too.

**The first copy.** Staging returned as soon as the source had connected, and an immediate handoff queued behind 2.3 MB of records.
Merging them takes up to 50 ms here. Waiting for the source's queue to drain needs no new message, but the target's receive buffer
then still holds much of the table. So the source asks for a reply once the table is merged, and the time moves from the gap, in
which traffic stops, to the staging call, in which it flows.

The request is a message with neither a chunk nor a handoff, which release 0.1.0 ignores, and the reply is sent only on request. A
new service name was not needed, and would have needed a fallback to the old one. The price is that staging onto a 0.1.0 target
waits out the 500 ms timeout. A table of one chunk (2,800 IPv4 connections) skips the request, and so the wait and its round trip.

## Result

The releases before and after, alternating, three runs each; p50 / p99 in ms.

| Connections | Cutover | Before | After |
|---|---|---|---|
| 1,000 | After a pre-copy | 0.92 / 1.74, 1.00 / 1.61, 1.06 / 1.77 | 0.43 / 1.97, 0.28 / 0.86, 0.26 / 0.69 |
| 1,000 | Directly after staging | 0.81 / 1.18, 1.04 / 1.90, 1.00 / 1.54 | 0.35 / 1.02, 0.27 / 0.73, 0.26 / 0.58 |
| 100,000 | After a pre-copy | 81 / 102, 79 / 99, 79 / 109 | 0.45 / 2.12, 0.24 / 0.74, 0.23 / 0.71 |
| 100,000 | Directly after staging | 103 / 156, 104 / 142, 100 / 138 | 0.35 / 1.29, 0.25 / 0.89, 0.23 / 0.61 |
| 100,000, churn | After a pre-copy | | 0.25 / 0.76, 0.33 / 2.48, 0.26 / 0.60 |
| 100,000, churn | Directly after staging | | 0.26 / 0.62, 0.26 / 0.88, 0.24 / 0.48 |

The gap no longer depends on the number of connections, and its median is under twice the floor. The p99 met 1 ms in two runs of
three. Between agents of the two releases, 11,200 connections survived two migrations in each direction.

## Wrong guesses and failures

- "Every refreshed entry counts as dirty." An entry is marked only when its state changes or its expiry crosses a multiple of about a
  sixteenth of its timeout. With 1,000 established connections the median handoff was empty.
- The remaining tail is in the two wake-ups, because a cutover through the API wakes all seven processes at once. A 100 µs scheduler
  slice for the agent's thread (`sched_setattr`), which lets it preempt on waking, did not help: p99 0.9 to 2.6 ms in four series,
  against 0.7 to 1.1 without.
- The history check lost two connections in one cutover of about 3,500, directly after a migration that had been aborted after its
  release. The source retries an undelivered handoff for 10 s, and each attempt exports the table. After the abort that table is live
  again, so the attempts consumed changes that the next migration needed. A VM's next transfer now cancels the previous one.
