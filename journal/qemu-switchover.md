# When the gate moves in a QEMU migration

## Problem

A migration moves two things, the running copy and the gate, and any process can fail between two steps. QEMU does not help: after
`completed`, `cont` works on both copies, and `migrate_cancel` succeeds without doing anything. The driver must also survive its own
crash, and must not need the store while the VM is paused.

## When to release

1. **At `pre-switchover`**, with QEMU's `pause-before-switchover` capability: the first moment of the pause. If the final copy then fails,
   QEMU resumes the source by itself, behind a gate that is already released. Only the store can reopen it, so a failed copy during a store
   outage leaves a running VM without a network. It also adds a QMP round trip to every pause.
2. **After the target has loaded the VM (chosen).** Both copies are still paused. An open gate in front of a paused source is harmless, and
   lets the guest's last frames leave. Every failure of the copy precedes the release, so it needs no repair. The cost is the same as in
   option 1, where the release is also inside the pause. It is also the only order that libvirt allows.

Option 1 was not built. With option 2, everything from the end of the copy to the target's `cont` takes 4.0 ms (median of 20, at most 9.1).

## How a new run knows whether the target has run

Resuming the source after the target has run would bring back old memory over a newer disk. An unreachable target may be dead or only
behind a broken tunnel.

- A state file of the driver is lost with the driver's machine.
- Committing the cutover before `cont` puts the store inside the pause.
- **Chosen:** quit the source before resuming the target. A source that still answers then proves that the target has not run. If `quit` is
  not confirmed, the cutover is committed first, so a successful abort is the proof instead. The disk locks are taken before `quit`
  (`blockdev-set-active`), because they are the likely reason for `cont` to fail once there is no way back.

`stop` on a target that awaits a migration has the effect of `-S`, so a forgotten flag cannot start two copies.

## What the fault enumeration found

The test injects nine faults before and after each request to two mock QMP servers, singly and in 79,065 pairs.

- The first rollback aborted the migration when both QEMUs were unreachable. After a driver crash just past `quit` and a broken tunnel
  to the target, that stranded the only copy behind a revoked grant. Now nothing is changed while the source is unreachable, at the price of
  a manual `--abort` when the source dies during the copy.
- Reading that trace showed that a target which only listens counted as copying, so the driver would wait forever for a dead source.
- Two expectations of the test were wrong: a target that received nothing may stay, and so may a loaded one that is older than a source
  which resumed and then died.

One case remains: the target loads the VM and is cut off, the source resumes while the store is down, and a later run reaches only the
target. Two copies then run. One of them forwards, and QEMU's image locks protect the disk.

## The gap that a guest sees

At first the TCP gap was 430 to 500 ms, and the suspect was a dropped announcement. The target's counters showed no such drop. QEMU's
default 300 ms downtime limit let the pause outlast the first retransmission. With a 30 ms limit the median is 231 ms: one retransmission
timeout for the segment that went to the paused source.
