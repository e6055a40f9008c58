# Following libvirt without a token

**Problem.** Under libvirt an operator had to copy a recipe of 15 lines, which left the target paused and needed `ssh` to both hosts. A platform that instead cut over when it learned of the
switchover dropped traffic for about 1 s, or for as long as the platform stalled. libvirt has no hook at the switchover: a prototype saw the source's `stopped` hook 220 ms after the target had resumed.

## How the service sees libvirt

| Option | Verdict |
|---|---|
| The `virt` crate | It links libvirt, and the build must need only Rust |
| `libvirt-pure` 0.1.1, `libvirt-rpc` 0.1.12 | Both are early releases. Not tried |
| A client of libvirt's RPC, or `virsh event` | Not built. A hook may not call libvirt, the API does not show a migration's flags, and after a restart the service needs the state anyway |
| libvirt's status files, with inotify | Chosen. libvirt 9.0 replaces the file before it queues the event, and the file has the state, the job with its flags, and the live XML |

The format is libvirt's own, though each release must read the files of earlier ones to keep their guests. A status that the hook cannot read fails the start. `virsh` is left for two actions that are not urgent:
cancelling a job and announcing the guest.

Post-copy is refused in the target's `started` hook, which precedes the copy. Cancelling it from the source would race with `--postcopy-after-precopy`.

## Who ends a migration

A released source that resumes needs a new epoch, which only the log can give.

| Option | Verdict |
|---|---|
| The orchestrator | The outage after a failure would again depend on it |
| A token on each host | Any host could then move any VM |
| The source reports both outcomes | A service that was down cannot tell a transient domain that has left from one that was destroyed |
| The target reports an arrival, and either host a failure | Chosen. The outcome is a field of the agent's report, and the leader proposes the existing cutover or abort |

So the release is only the fast path, and the path without a store. With the source's service dead, the target's report moves the gate.

The outcome is not part of a VM's status, because a source's restart removes the VM from the target's view while the guest may still arrive. For the same reason a view does not show whether such a migration
is decided, so the agent repeats an outcome for 60 s after the service's last call.

**Wrong guess:** that an incoming domain without a job has arrived. libvirt discards the job before it kills a failed target. Only `running`, or `paused` by its owner, proves an arrival, and a stop in `shutdown` proves nothing.

## Interface types

With `type='bridge'`, libvirt puts the TAP on the bridge before the `start` hook, so flooded frames could wait in its queue for the guest. Only `ethernet` is accepted.
A hot-plug has no hook, but an interface's `<script>` runs before QEMU gets the TAP, and sets it down.

**Wrong guess:** that a MAC address identifies a NIC if only one VM of the host has it. An independent tester, a model, started a domain whose own VM was not placed, and it got the port of another tenant's
stopped VM. So the domain or its TAP must name the VM. The script at first plugged the port itself, but libvirt tells it only the TAP.

**Wrong guess,** from libvirt 9.0's upstream source: that it accepts an existing TAP without `managed='no'`. Debian's build refuses it, so such a TAP is plugged in the `start` hook, after libvirt has created it.

## Results

`crates/libvirt/tests/tracker_model.rs` visits every order of both hosts' steps, with two stagings or two faults.

`scripts/check_libvirt.py` migrates a filtered guest and one on a bare bridge alternately, and takes the longest gap in a ping every 2 ms. It ran on 4 CPUs of a busy 32-core machine, under software emulation.

| QEMU's downtime limit | Migrations of each | Median gap, ms | On a bare bridge | Ratio |
|---|---|---|---|---|
| 300 ms, the default | 10 | 202 | 211 | 0.96 |
| 10 ms | 10 | 52 | 62 | 0.83 |
| 10 ms, beside a build and the simulation | 10 | 65 | 57 | 1.14 |
| 10 ms, on 2 CPUs | 10 | 62 | 72 | 0.86 |
| 10 ms | 10 | 72 | 98 | 0.73 |
| 10 ms, beside four busy loops | 9 | 64 | 56 | 1.14 |
| 10 ms | 30 | 61 | 72 | 0.85 |

Single gaps ranged from 51 to 356 ms with the default limit, so the check uses 10 ms. They still range from 34 to 158 ms in the longest run, and ten migrations cannot resolve 10%.
A ratio below 1 is no gain of the firewall. Its cause was not isolated: the filtered guest has more connections, and gets the service's announcement too.
