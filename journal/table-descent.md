# When a connection table is complete

## The problem

Independent testers, who are models, found six ways in which a table lacked flows without a gap, and eight in which a whole table had one. [The arrival](table-gaps.md#the-arrival-describes-a-grant) in a view
described the latest grant. A host that missed a grant lost what that grant had said, and a host that got the table late had already recorded a loss. No check compared a table with what had been forwarded.

## The rule

A table is complete only if it descends from that of the last epoch whose gate may have been open for its guest. A placement on another host starts a new guest.

The store does not know which gates have opened, but it knows which could. It follows the guest through the grants (`placement/residence.rs`), and the placed host's view says:

| Fact | The host concludes |
|---|---|
| The first epoch of the unbroken series of its grants, and how the guest came then | A table of that series descends from the last gate. If it was not released, it needs no peer's table |
| The previous host and its last epoch, until a handoff is confirmed | Any other table has a late gap until that one arrives. Without such a host, it has a loss |
| Since which revision the guest has been there | A later reboot has ended its connections |
| Whether a restore is recent and not reconciled | A placement may be of a running guest |

A host that has no session when its peer gets the VM sends its saved table under its own epoch. That is an earlier epoch for the peer, so the existing handoff passes only connections, and release 0.4 refuses it.

## Options

| Option | Result |
|---|---|
| The leader logs each gate that opens | Not built. It adds an entry to each placement, and still cannot prove that a silent host's gate stayed closed. A confirmed handoff is already logged, and serves as that evidence |
| Every placement of a VM that has run has a gap | Not built. Each evacuation from a dead host would drop DNS |
| A late gap whenever the view has an earlier grant | Not built. The view loses that grant as soon as its host has no session, which is the case that matters. And a stale handoff from before a recovery would end the gap |
| The view names the host and its last epoch | Built |
| Delete the older fields `detached_epoch`, `reverted_epoch` and `source_arrival` | Not possible: logs of level 4 must replay to the same state, and agents of 0.4 read the arrival. The new record is written only where they do not suffice, so a first placement and a migration add none |

## What the checks found

The oracle of the simulation and of the grant search now keeps the epochs that have forwarded for each guest. Each gate's table must have them or a gap. `check_complete_table` is the reverse: after the faults
have ended, the table has them all and no gap. The oracle forgets its guests at a restore, where scripted scenarios take over, and ignores a VM for which a cloned machine has forwarded.

- The grant search found [a seventh wrong answer](bugs/bug-lost-table-of-staged-epoch.md) in its first run.
- The first version refused every delivery from the previous host for an epoch before its last. That also refused the late entries which that host passes on. The bound now ends with its first delivery.
- A whole loss for each placement after a restore contradicts an older case that has the same inputs. [That gap](bugs/bug-restore-loses-move-of-guest.md) therefore counts only the rules since the restore.
- `graceful_restarts_during_a_migration_leave_no_gap` stops either agent or both at each step of a cutover or an abort, with and without a release, and of a revert: 224 runs. At first 44 left a gap.
  A target without a session at a revert never delivered its table. And each host awaited the other, since a handoff could not say that it lacks only the receiver's own entries. It now names their epoch.
- Repeating each handoff, as a real link does, showed a host that went on exporting an old table after a handoff had opened its gate.
- A finished reconciliation first confirmed every guest of a held restore. The real case still failed: no reconciliation finishes while the sessions are held.

## What is left

Four of those runs end with a late gap although the table has every connection. The source was recovered, and the target was stopped from before the cutover until after its revert. The target never
sees that cutover's epoch, so it cannot say that its gate stayed closed, and the source cannot tell it from one that has forwarded and died. The same holds for a target that never returns.
