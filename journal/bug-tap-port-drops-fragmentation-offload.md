# A TAP port lost datagrams with UDP fragmentation offload

**Found by** the independent tester of clients, a model.

**Symptom.** QEMU offers that offload on a TAP by default. A guest that used it lost every UDP datagram above its MTU, counted only in `receive_errors`.

**Cause.** A packet socket with virtio headers cannot describe such a frame. `packet_recvmsg` dequeues it, discards it, and returns `EINVAL`.

**Fix, with a remainder.** A peek fails too, but keeps the frame. The port then reads it with virtio headers turned off, and splits it before the filter, which judges each fragment. It peeks when its queue was empty and, after the guest's first such frame, before every frame. Only the worker uses the socket meanwhile, and no socket is reused after a crash. Other interfaces than a TAP are left alone, because `EINVAL` there can mean UDP segmentation before Linux 6.2.

**Still lost:** the first such datagram of a port and process, if it is queued behind another frame. The manual therefore still turns the offload off. These designs for it were rejected by reading, and not built:

- Peeking before every frame of every port: two system calls for each frame in place of one for 64.
- A second socket for large UDP frames. A classic filter cannot read the kind of offload, and `EINVAL` has no timestamp. After an overflow of the first socket, a segmented frame could be taken for the lost one, and its datagrams merged. eBPF needs a capability that the agent lacks.
- A `tc` action. The kernel segments only on transmission, so it needs another device for each port, and would reorder.

**Tests.** `a_datagram_with_fragmentation_offload_is_filtered_and_crosses_as_fragments_in_order`, `fragmentation_offload_on_a_fragment_is_dropped`. The peek and IPv6 are covered by the cases only.

**Cases.** `tap_port_drops_fragmentation_offload`, `fragmentation_offload_keeps_order`; `busy_tap_port_drops_first_offloaded_datagram` still fails.

**Cost.** One peek before a batch that follows an empty queue, and none between full batches. A guest that has used the offload costs two system calls for each frame. Neither was timed. Fragments have 1,280 bytes, because the kernel does not report the guest's size, so an IPv4 uplink with a lower MTU still loses them.
