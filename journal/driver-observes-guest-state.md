# The migration driver observes the guest's state

## Problem

The driver of 0.3 inferred three things, and each inference had a case that showed it wrong.

| State | Inference | Wrong when |
|---|---|---|
| Run state | The last polled `query-status`, kept in the tag | The owner sends `stop` or `cont` after the driver's last poll: it was killed, or only stopped |
| Link | Without a prompt handoff, a link that is down was lowered by a disconnected back end | The operator had set it down. In the other direction, the back end returned between the copy and a repeat |
| Capabilities | They matter only to this migration | `return-path` outlives it, and `migrate file:` then fails |

Two deadlines were enforced by the process that could fail: the stall detector polled a QEMU that holds its global lock while it is blocked,
and a hook's timeout lived in the command.

## Run state

| Option | Result |
|---|---|
| `pause-before-switchover`, so that no copy ends unobserved | Rejected. The guest stays paused if the driver dies, and a cancelled paused guest cannot migrate again |
| Read it from the target | QEMU migrates the run state, but with autostart off it maps both `running` and `paused` to `paused` |
| Poll, and always ask in a repeat | Simplest, but a stalled driver still misses a `stop`, and every repeat needs an operator |
| Follow the events of one connection, record the result, and ask only without a record | Chosen |

The owner's `stop` and QEMU's own send the same `STOP`. With QEMU 10.0.2, a running guest gives `MIGRATION_PASS`, `STOP`, `MIGRATION device`, and
one that was paused earlier gives `STOP`, `MIGRATION_PASS`, `MIGRATION device`, because QEMU counts the dirty pages once more before it decides to
switch over. So the order decides, however late the driver reads it. A `stop` between that pass and QEMU's own, 0.2 ms in one trace, is lost. QEMU ignores one
that comes any later, so no client can rely on it.

The record must end before `cont`. Otherwise a driver that is killed after `cont`, an owner's `stop` and a repeat resume the guest again. The tag `resuming`,
which 0.3 wrote only after an unconfirmed `quit`, is now always written, and holds no run state.

The libvirt recipe uses the same order of events through `virsh qemu-monitor-event`. With two libvirt 9.0 daemons, it left the target running in 2 of 2 plain
migrations, and paused in 8 of 8 with a `virsh suspend` before or during the copy. In four of those, a `virsh resume` during the copy was to undo the pause.
That was a wrong guess: libvirt holds the request until the migration has ended, and then fails it.

## Links

| Option | Result |
|---|---|
| Follow `NETDEV_VHOST_USER_DISCONNECTED` | Exact for an observed copy. An unobserved one would need a second option from the operator |
| `vhost-started` of `x-query-virtio-status` | Not tried: QEMU stops vhost in a paused guest |
| Read `virtio_net_config.status` from the paused source | Chosen |

No QMP command reports a link. `info mtree -f -o` names the address of each NIC's configuration, and `xp` reads it as the guest would. The source goes on
following its back end in `postmigrate`: in a probe, its status went from 0 to 1 when the port was attached again, while the target's stayed 0. So the source's present
state is the answer, whether or not anybody watched the copy. The flat view is read while the guest is paused, so a guest that remaps its device cannot choose what the driver reads.

A disconnection overwrites the owner's setting in QEMU itself: after `set_link off`, `port detach` and `port attach`, the link is up. The first version recorded the links that were down before the
copy, and kept them down. That was still an inference, wrong in both directions for a `set_link` during the copy (`disconnection_raises_disabled_link`). So the driver samples the links
every 250 ms and keeps the result in the source's tag. A repeat that finds a disconnection which no run has seen requires `--link-state`.

One interval remains. `set_link` has no event, and QEMU's state after `set_link off` and a disconnection is the same as after the disconnection alone, so no driver can tell the two apart
between two samples. Leaving every disconnected link down would be exact in the safe direction, but would cut off each guest whose source agent dies during its migration.

## Capabilities

The target needs neither capability: it opens the return path when the stream asks for one, and it has loaded the VM before the source completes. So the driver no longer
touches it, and a successful migration has nothing to restore. On the source, the tag lists what the driver is about to enable, and every failed run disables that.

## Deadlines

The source is yanked out of band once it has not been seen outside the last part of the copy for `--pause-timeout`. That replaces the detector of progress.

A slow link cannot be told from a stalled one. The source's `transferred` counts what it has written to its socket, and the target's `query-migrate` has no count. Only the target's
kernel knows, and asking its agent would work for TCP alone. The guest is paused in both cases, so the deadline is on the pause, and it is an option. At 128 kbit/s the default still rolls back.

A source that is blocked cannot be freed by a repeat, because its main loop negotiates each new connection's capabilities, and `yank` needs `oob`.

For hooks, a wrapper that stays as the hook's parent would change `$PPID`, and `$$` would no longer lead the session. Hooks and tests use both. So the launcher still replaces itself, and first writes its id to a
separate watchdog's pipe. The watchdog starts before the hook, so no hook ever runs without one. It also holds a lock, because a repeat would otherwise start its hook while the first one handles SIGTERM.

## Cost

The pause has three more QMP round trips to the target, and one for each vhost-user NIC. The source's links are read during the handoff. These are the milliseconds from the source's
`completed` to the target's `RESUME`, as median and range of 10 migrations each, with both drivers alternating on one guest. The machine had about twice as many runnable threads as cores,
and the new driver was a development build against 0.3's release build, so only the direction is reliable.

| NIC | Run | 0.3 | This design |
|---|---|---|---|
| vhost-user | 1 | 15 (9 to 40) | 25 (15 to 34) |
| vhost-user | 2 | 22 (10 to 51) | 34 (19 to 75) |
| TAP | 1 | 13 (6 to 21) | 16 (10 to 37) |
| TAP | 2 | 19 (13 to 42) | 34 (13 to 73) |

The gap that a TCP peer sees was 227 and 234 ms in two migrations, still one retransmission timeout.

## Moving only the gate

`vm migrate --to` without a hook or QEMU cut off a guest that still ran on its source, and reported success. `host evacuate` has required `--firewall-only` for that since 0.3.

| Option | Result |
|---|---|
| Always require the flag | Breaks the quick start and every script without ports, for no gain |
| Refuse in the API | An orchestrator's cutover is the same request, and its source rightly still has a port |
| Ask the source, and proceed if it does not answer | A host that the store cannot query may still hold its lease and run the guest |
| Ask the source, and refuse unless it reports no port | Chosen |

A dead port counts, because its guest may run. A dead host's VMs stay recoverable by `--firewall-only`, `vm place` and `host evacuate --cold`, none of which asks it. The staging carries
the epoch of the check, so the answer of one host cannot license a move from another.
