# Passing ports on through a lock blocked them and lost frames

**Found by** the independent tester of commit 2c2d3b0, a model.

**Symptoms.** All but the last were regressions.

- A predecessor that was stopped within a turn after the commit point blocked that port without a timeout, while `port list` showed it as open. A plain SIGSTOP did so in 6 of 55 takeovers of a saturated port.
- One that was killed there lost the frames of its turn, and a vhost-user guest never got the interrupt for their descriptors.
- It stopped buffering 500 ms after the commit point, although the manual said that it served each port until the claim. `slow_takeover_overflows_ring` could not see that, because it stopped sending at the predecessor's exit.

**Cause.** To close the last pause of [a takeover](bug-110-takeover-loses-frames.md), the predecessor used the rings past the commit point, under a lock in the backlogs' memfd. The host's only agent then depended on another process.

**Fix.** That part of the commit is undone: the predecessor suspends its workers before the commit point. The datagrams in transit, neighbors and DHCP requests are still passed on.

**Rejected.** Killing a predecessor that keeps a lock, and signaling the guest on each claim (not built). The kill itself loses that turn's frames, and does not end a process in a version 1 freezer.
The lock had not measurably lowered the losses on a busy port.

**Tests.** The cases `stopped_predecessor_blocks_port` and `killed_predecessor_loses_interrupt`; the second now also requires every frame. There is no Rust test, because the code that it would call is gone.
`slow_takeover_overflows_ring` now sends until the successor has resumed the port.

**Cost.** A process that stalls during the last two messages overflows a ring again, as before that commit. `slow_takeover_overflows_ring --delay-messages` is an expected failure.
