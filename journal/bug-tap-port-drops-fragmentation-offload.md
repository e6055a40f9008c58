# A TAP port loses datagrams with UDP fragmentation offload

**Found by** the independent tester of clients, a model.

**Symptom.** QEMU offers that offload on a TAP by default. A guest that uses it loses every UDP datagram above its MTU, counted only in `receive_errors`.

**Cause.** A packet socket with virtio headers cannot describe such a frame. It discards it, and returns `EINVAL`.

**Not fixed in the port.** The manual's QEMU and libvirt set-ups now turn the offload off. The agent cannot do that, because QEMU negotiates it. These designs were rejected without being built:

- Peek before each read, and read a refused frame without its header. That doubles the system calls of every port, or loses the first datagram if it starts only after an error.
- A second socket for large UDP frames. A socket filter cannot read the kind of offload, so it would also take segmented UDP and tunnels, and reorder them.

**Case.** `tap_port_drops_fragmentation_offload`, which still fails: it writes such frames to the TAP itself.
