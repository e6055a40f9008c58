# The uplink as a vhost-user front end

## Problem

The agent was the back end of both sockets, so Open vSwitch with DPDK needed a virtio-user port. A prototype with Open vSwitch 3.1 found five faults:

- A port without an agent blocked the switch's main thread, and with it other VMs.
- After a kill of the switch, no port returned until its socket file was deleted.
- With `userspace-tso-enable`, TCP failed.
- A second queue was refused.
- The usual port type, `dpdkvhostuserclient`, never connected.

The agent also mapped all of the switch's packet memory, writable.

## Options

| Option | Result |
|---|---|
| Keep the back end, and connect to every socket in a directory | The switch would still block while no agent runs, and the other four faults stay |
| The `vhost` crate's front end | Its requests block, so a stalled switch would stall a worker, or each port would need a thread |
| **A front end of our own, with four nonblocking steps** | Chosen. It is what the switch expects from QEMU, so all five faults go with no change to the switch |

## Queues without private state

A takeover passes devices to the successor while the predecessor still receives. A driver's usual free list would have to be saved at the last moment.
The front end instead requires `VIRTIO_F_IN_ORDER`. Ring entry `i` then always names descriptor `i`, and the two shared indexes are a queue's whole state.

A receive queue has 2,048 buffers of 2 KiB, which the switch merges. For transmission, a buffer of 64 KiB for each descriptor would take 128 MiB a queue, and chains would need a free list.
So the data is one ring of bytes, with one descriptor for each frame. It starts again at its first byte whenever it is empty, which keeps it in the cache.

## Results

`scripts/check_dpdk_switch.py` runs the real switch without huge pages. In two runs on a loaded machine, a TCP connection paused for at most 1 ms in a takeover, for 0.5 to 0.9 s when the switch was killed and started,
and for 1.7 and 3.4 s over two restarts of the agent. The switch retries a connection once a second, and TCP's backoff adds to that.

testpmd sent 60-byte frames of 1,024 flows through one worker with two rules and one thread of the switch, alternately with the switch alone, for 1.5 s each:

| Path | Million frames/s |
|---|---|
| The switch alone | 6.97, 7.17, 7.57 |
| Through the port | 4.69, 4.04, 3.66 |

The machine was busy with builds. The port lost 0.05% of its frames at the switch's ring, so the worker was the limit. The prototype's virtio-user port gave 3.5 to 3.9 on another day.
