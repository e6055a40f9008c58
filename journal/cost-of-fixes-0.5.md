# What the fixes of release 0.5 cost the main job

The fixes of 0.4 had made a rule change slower without anyone noticing, so those of 0.5 were timed beside that release.

**Method.** `epochwall bench fleet --scenario SCENARIO --hosts COUNT --duration 20 --json`, with real agents on one idle 32-core machine. The two commits alternated, three runs each.
The figures are the p99 of `narrow_ack_ms`, in the order of the runs.

| Scenario | `9319c84f` (0.4) | `c0dfc91a` |
|---|---|---|
| `storm`, 10,000 hosts | No result, 63.9, 57.0 | 55.2, 56.3, 53.1 |
| `production`, 1,000 hosts | No result, 13.7, 12.3 | 12.4, 12.8, 14.5 |

The runs show no slowdown, and are too few to show a gain. Each finished run had no violation, failed operation or drop.

The first run of 0.4 exceeded its time limit. Its load took 67 s instead of 30, and logged 671,495 dropped VM-seconds. The machine's virtual CPUs waited 175 s for their host in that run,
against 3 to 36 s in the others. The cause was not traced.

In `storm`, the largest hop of the slowest 1% was `retransmission`: 45 to 46 ms in 0.4, and 35 to 37 ms afterwards. The driver's p99 lag was 1.5 to 2.1 ms, so the machine was oversubscribed.
