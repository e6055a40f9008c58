# A takeover loses frames on a busy vhost-user port

**Found by** the vhost-user benchmark: 576 to 12,500 frames at 2M packets/s.

**Cause.** No process served the rings from the predecessor's suspension until the successor had imported the last changes and restored every port.
That pause grows with the ports and the busy connections. A ring of 4,096 descriptors covers 2 ms at that rate.

**Fix.** During the pause, the predecessor's workers move arriving frames to backlogs in a memfd, unfiltered. Once the successor is ready, they stop, and one message passes on the
backlogs' positions before the commit point. So the two processes never use a ring together, and need no lock. The successor filters each backlog first, keeps emptying the
ring behind it, and waits for a vhost-user receiver's buffers. After a failure, the predecessor does the same.

**Measured** with `takeover_loses_frames_on_busy_port`: 1M frames/s through a ring of 1,024, which covers 1 ms. Three alternating runs of 40 takeovers, release builds without LTO, on an idle
virtual machine with 32 AMD EPYC cores.

| Ports on the host | c273afd | 6142dff |
|---|---|---|
| 1 | 6 of 120 lost frames, 3 to 345 | 2 of 120, 8 and 1,392 |
| 20 | 120 of 120, 15,419 to 57,699 | 29 of 120, 34 to 1,369 |

**Still open.** No process serves a ring during that last message and the wake-up of the successor's worker. With 20 ports, the figures imply that this exceeds 1 ms in a quarter of the takeovers; it was not traced
further. Left to try: attach the successor's ports before the commit point, and pass each ring on through a word in the memfd. A predecessor of release 0.1 or 0.2 keeps no backlog.

**Tests.** `vhost_user::backlogs` in the datapath's tests, which need the new calls and so cannot run without the fix.

**Cases.** `slow_takeover_overflows_ring` stretches the pause to 1.2 s: it lost 1,216 of 2,300 frames before the fix, and none after. `takeover_loses_frames_on_busy_port` shows the remainder, and depends on timing.

**Cost.** Up to 32 MiB for each port and direction, until the backlogs are empty, and one more round trip in takeover format 3.
