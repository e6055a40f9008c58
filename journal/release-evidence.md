# Evidence that a VM was not released

## Problem

If a source's session ends during a migration, only the target knows whether a handoff arrived. While the target renews its lease and reaches no relay, the leader waits, unless the source shows that it has not released the VM.
That evidence was the label of its table, in the runtime directory. A container that restarts loses it, and no host forwarded (`unreleased_source_awaits_isolated_target`).

Wrong evidence breaks no promise, because the recovery fences the target. It costs the traffic of a guest that runs on the isolated target, until its cutover.

## Options

| Option | Cost | Result |
|---|---|---|
| Write the release to the data directory before the handoff, and refuse it if that stalls | A write in every migration's pause. A host with a failing disk could not be evacuated, which is far likelier than the bug | Not built |
| Log the final report of a graceful stop | Does not cover a crash | Not built |
| **List the staged, unreleased VMs in the data directory, and rewrite the list just after each release** | One unsynced write for each staging, and one removal after the handoff has been sent | Built |

The list is stale between a release and its rewrite. A crash then, with the loss of the runtime directory and an isolated target, returns the VM to its source after a lease. Before, the same faults at any time of the staging left it without a gate.
That fenced a healthy target which ran the guest (`isolated_target_keeps_its_gate_with_stale_release_evidence`), until [the target stated its handoff](#the-targets-statement). A stalled or read-only disk prolongs the interval, and the agent logs a failed removal.
Because it can be stale, the list never answers a repeated release, where "not released" would make a driver resume the guest on its source. A label overrides it, and it counts only in the boot that wrote it.

The labels and the final report stay. The first is exact, and the second also covers a graceful reboot and an agent of 0.3. So this adds a source of evidence and deletes none.

## The target's statement

No evidence of the source can be both exact and free of a write before the release. But the target knows the answer, and the only target that matters, one that forwards, reaches the witnesses.
So each of its renewals is followed by a notice for each staged epoch whose handoff it holds. The witnesses add those to their approval ages, and the leader believes the source only once
a majority of each set has reported a whole lease of renewals without one.

| Option | Verdict |
|---|---|
| One flag for the host | A target that runs one VM would keep another, unreleased one without a gate |
| A query of its own | A witness of 0.3 closes the link on an unknown message. It ignores an unknown datagram, and the ages take an extension field |
| Replace the source's evidence by the absence of a notice | It would delete `staged-vms`, but an agent or a witness of 0.3 sends none, so silence proves nothing yet |
| **A notice for each epoch, as a veto** | Built. A recovery on the source's evidence now also waits for the next report of ages |
