# Keeping a stale copy paused

## Problem

With a shared disk and a target started with `-incoming tcp:…`, the target ran as soon as it had loaded the VM. The driver expected a
paused target, took that for a failure, killed it and resumed the source, whose memory no longer matched the disk. The mock knew only
`-incoming defer`, and the real guest had no disk, so neither test could see it.

Reading the driver for the same mistake, a guess about a process that it had not observed, found three more paths:

- `--roll-back` resumed the source after a cutover if the target was unreachable, paused or in `io-error`. Each may have run.
- An unreachable source counted as dead. With `return-path`, QEMU resumes a source by itself when the target's confirmation is lost, and one
  partition cuts both that path and QMP.
- A VM placed on any host but the target counted as placed on its source, also after it had moved on to a third host.

## Options

| Option | Result |
|---|---|
| Refuse targets that are not deferred | Fixes the first path only, and drops a working way to start QEMU |
| Ask the target whether it ran before a rollback | No answer when it is unreachable, and a VM paused by its user looks like a freshly loaded one |
| Rely on QEMU's image locks | Not every storage has them, and 6bbaf7d killed the target first, which frees them: the check fails there with locks on |
| Send `stop` to every target, and let the store decide between abort and cutover | Chosen |

`stop` alone removes the reported case. The abort before `cont` removes the first and third of the other paths, and requiring the handoff as
proof that the source completed removes the second. Those three were not reproduced with QEMU.

The cost is availability. A rollback after the copy waits for the store. A target that dies between a cutover and its `cont` loses a VM whose
source was still current, because the driver cannot tell that from a target that ran. A source that dies before the handoff needs
`vm migrate --cutover` from an operator. A migration without faults still switches over without the store.

## Measurements

`scripts/check_migration_faults.py`, QEMU 10.0 under software emulation. The guest is a boot sector that compares a counter in a
register with one on the disk, so a case needs no Linux boot.

| Binary | Cases | Stale copy resumed |
|---|---|---|
| 6bbaf7d, the sample that CI runs | 46 | 12, all with `-incoming tcp:` without `-S` |
| This design, all cases | 1,358 | 0 |

In 135 of the 1,358, the copy needed fewer polls than in the run that listed the steps, so the fault was not injected. Every other kind of step
must be reached, or the case fails.

## libvirt

Two libvirt 9.0 daemons ran the same guest, with a proxy between `virsh migrate --live --suspend` and each of them. Each of the five
migration calls (begin, prepare, perform, finish, confirm) had its request lost, its reply lost or delayed, or `virsh` killed: 20 cases, without
the firewall. The target never ran by itself. Two cases changed the recipe:

- With the confirm request lost, `virsh` exits 0 and both domains stay paused. The old recipe resumed the target and left a stale source that
  any `virsh resume` would start. The recipe now checks that the source is gone.
- With the finish reply lost, the source runs and a stale target stays paused. The old recipe did not say to destroy it.

Deciding by whether the source's domain is still active left one running copy that agreed with the disk in all 20.

## Review

An independent reading found one more guess: a rollback took every source that was not `Sent` for a running one. With an idle QEMU on the
source's socket and a target that its user had paused, `--roll-back` ended the target after the cutover (reproduced with the mock). Now only a
running source skips the store's abort.

The fault test had become looser than the design needs. It accepted a loss after any cutover, and an operator's `--cutover` after any exit of
the source. It now requires a cutover that a lost handoff or an unreachable source forced, and a source that died before the handoff.
