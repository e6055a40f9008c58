# A relay's threads

## Problem

At 3,000 changes/s the narrow p99 was 211 to 559 ms on one machine and 372 ms at 30,000 hosts, against a goal of 25. A profile of a
saturated relay had 37% of its time in kernel wake-ups, which pointed at its one lock. That guess was mostly wrong.

A relay had a work-stealing runtime that read the links, and as many writer threads behind a condition variable.

## Workers with their own runtimes

Now each worker has a single-threaded runtime. It reads all of its ready links, takes the lock once, and writes. Only a quarter of the
workers have links; the others are woken for a backlog of writes.

Variants ran in rotation on six to eight machines of 8 cores, restarting only the relays. Each cell is the geometric mean of one run per
machine, in ms, and a relay's CPU is in percent of a core.

| Variant | 500 hosts, 700 changes/s: narrow p50 / p99 | CPU | 2,500 hosts, 75 changes/s: narrow p99 | Wide p50 | CPU |
|---|---|---|---|---|---|
| Work stealing and writers | 30 / 92 | 80 | 34 | 83 | 17.6 |
| 8 workers, 1 with links | 26 / 71 | 73 | 34 | 88 | 16.5 |
| 8 workers, 2 with links | 32 / 100 | 74 | | | |
| 2 workers | 16 / 79 | 68 | 30 | 84 | 16.3 |
| 1 worker | 19 / 144 | 61 | 24 | 87 | 15.5 |

So the design saves 6% to 15% of a relay's CPU time, and little latency. **One thread carries the same wide change as eight**, so the lock
was not the limit: the machine was. A trace of the left case had the lock held for 30% of the time, but single holds of 14 ms, which are
preemptions; the benchmark's own timer was 17 ms late at p99. The agents used 3.1 of the cores and the relay 0.9.

Per update, a relay spends about 50 µs when its hosts share its machine. 55% is `sendto`, which on loopback also runs the receiver's half
of TCP and wakes a core. No function of ours exceeds 2%.

The idle 32-core machine, where threads are rarely preempted, showed more. 1,000 hosts, two alternating rounds, narrow p50 / p99; the later rows also have
the other changes of this entry and cheaper agents:

| Variant | 300 changes/s | Relay CPU | 3,000 changes/s |
|---|---|---|---|
| Work stealing and writers | 2.6 / 5.2, 2.6 / 5.3 | 47 | 23 / 128, 15 / 56 |
| **8 workers, 2 with links, 8 updates per lock** | 2.5 / 4.9, 2.3 / 4.6 | 34 | 6.4 / 15, 7.1 / 17 |
| The same, built with one codegen unit like the rows below | 2.4 / 6.5, 2.3 / 4.7 | 34 | 12 / 27, 7.7 / 21 |
| 4 with links, 4 updates | 2.3 / 4.5, 2.9 / 5.9 | 43 | 12 / 34, 15 / 41 |
| 16 updates, and one wake-up at a time | 2.5 / 5.5, 3.2 / 7.2 | 35 | 8.2 / 23, 22 / 52 |

At 10,000 hosts, two workers gave a wide p50 of 77 ms against 65 with eight.

## What did limit 30,000 hosts

A trace of every relay showed 35 that applied each entry within 53 ms of the fastest, and one that was 430 ms behind. Its machine lost 40% of
its time to other tenants. The task that reads the leader's link took the lock once per message, 350 times a second, and wrote some updates
each time. Once that takes 3 ms, the backlog grows without bound, and nearly every change has a host on that relay.

The task now applies every message that has arrived, up to 16 KiB, in one acquisition. On the same 40 machines, one run each:

| Build | Narrow p50 / p99 | Wide p50 |
|---|---|---|
| One message per acquisition | 38 / 412 | 157 |
| Batches, with cheaper agents and smaller `Acknowledge` entries | 32 / 84 | 105 |

The three changes were not measured apart. An `Acknowledge` entry freed 1,500 changes under every relay's lock twice a second, for about
2 ms; the leader now logs one after 128 acknowledgements.

That was one stall of several. On a third set of machines, which lost more time to other tenants, `18c46e5` and `7ed6017` gave 59 / 609 and 70 / 388, with a median of 57 to 204 ms in
every second. Those runs had no trace, so their bottleneck is not known.

## Paced updates starved

With one or two workers, changes on 64 hosts or more took 77 to 166 ms at the median, and narrower ones 18 to 27. Strict priority served them only when
a narrower change happened to touch the same host. One update in four is now a paced one while the window has room. The window still bounds
what a narrow change can wait behind. A test covers this; its gain was not measured by itself.

## Settings of the test machines

None was kept. Two workers, the right-hand case above, against 30 and 84:

| Setting | Narrow p99 | Wide p50 |
|---|---|---|
| Each agent pinned to a core | 49 | 86 |
| Agents at `nice 10` | 25 | 84 |
| Agents in `SCHED_BATCH` | 26 | 76 |
| The relay's heap in huge pages | 30 | 78 |

The machines that lost 20% to 40% of their time in a storm lost 2% to 4% under busy loops, so the loss is probably the wait of a halted virtual
core for a real one. An idle-class spinner on every core, to prevent halts, made a machine's part of a wide change twice as slow.
