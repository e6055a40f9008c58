# A takeover loses frames on a busy vhost-user port

**Found by** the vhost-user benchmark: 576 to 12,500 frames at 2M packets/s.

**Cause.** No process served the rings from the predecessor's suspension until the successor had imported the last changes and restored every port.
That pause grows with the ports and the busy connections. A ring of 4,096 descriptors covers 2 ms at that rate.

**Fix.** During the pause, the predecessor's workers move arriving frames to backlogs in a memfd, unfiltered. The predecessor then suspends its workers and sends the backlogs' positions, and the successor commits.
The successor filters each backlog first, keeps emptying the ring behind it, and waits for a vhost-user receiver's buffers. After a failure before the commit point, the predecessor does the same.

**Measured** with `takeover_loses_frames_on_busy_port`: 1M frames/s through a ring of 1,024, which covers 1 ms. Three alternating runs of 40 takeovers, release builds without LTO, on an idle
virtual machine with 32 AMD EPYC cores.

| Ports on the host | c273afd | 6142dff |
|---|---|---|
| 1 | 6 of 120 lost frames, 3 to 345 | 2 of 120, 8 and 1,392 |
| 20 | 120 of 120, 15,419 to 57,699 | 29 of 120, 34 to 1,369 |

**Still open.** A trace found the ring full at the successor's first turn in 7 of 40 takeovers. In the other overflows the worker was off its CPU for 1 to 4 ms, mostly within 30 ms of the takeover.
`perf` showed it preempted by the agents' other threads, the store and the test. Commit 2c2d3b0 let the predecessor buffer past the commit point, until the successor's worker set a flag in the memfd.
That removed only the first cause, did not measurably lower the losses of the case, and was [undone](bug-port-lock-regressions.md). Takeovers of 40 that lost frames, in each run, with development
builds on five reserved CPUs of a busy machine:

| Worker | Ports | Without the flag | With it |
|---|---|---|---|
| Not pinned | 20 | 15, 10, 10, 8, 4, 11 | 17, 8 |
| Pinned to a CPU of its own | 20 | 2 | 0 |
| Pinned to a CPU of its own | 100 | 1 | 3 |

Both forms of the case remain expected failures. A predecessor of release 0.1 or 0.2 keeps no backlog.

**Tried and failed.** The flag. A time slice of 100 µs for the workers: 1 to 10 of 40 in five runs. Reading the rings first, and unmapping each empty backlog, in the worker: with 100 ports every takeover lost frames, in either order of the ports.

**Tests.** `vhost_user::backlogs` in the datapath's tests, which need the new calls and so cannot run without the fix.

**Cases.** `slow_takeover_overflows_ring` stretches the pause to 1.2 s: it lost 1,216 of 2,300 frames before the backlogs, and none after. Its `--delay-messages` stalls the successor while no process serves the ports, and is an expected failure.
`takeover_loses_frames_on_busy_port` shows the remainder, and depends on timing.

**Cost.** Up to 32 MiB for each port and direction, until every backlog is empty.
