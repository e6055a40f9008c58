# A TAP port lost datagrams with UDP fragmentation offload

**Found by** the independent tester of clients, a model.

**Symptom.** QEMU offers that offload on a TAP by default. A guest that used it lost every UDP datagram above its MTU, counted only in `receive_errors`.

**Cause.** A packet socket with virtio headers cannot describe such a frame. `packet_recvmsg` dequeues it, discards it, and returns `EINVAL`.

**Fix.** A peek fails too, but keeps the frame. The port peeks before every frame of a TAP, reads such a frame with virtio headers turned off, and splits it before the filter, which judges each fragment. Only the worker uses the socket meanwhile, and no socket is reused after a crash. Other interfaces than a TAP are left alone, because `EINVAL` there can mean UDP segmentation before Linux 6.2.

The kernel does not report the guest's fragment size. Fragments have 1,280 bytes, or for IPv4 the lower MTU of the port's interfaces; at first an uplink with such an MTU refused them.

**Tried and failed.**

- Peeking only at an empty queue, and always once the guest had used the offload. That lost the first such datagram if it was queued behind another frame.
- The TAP's features. `set_offload` in `tun.c` describes what the guest receives, not what it sends, and discards `TUN_F_UFO` (read in the source).
- `recvmmsg` with `MSG_PEEK`. A peek leaves the first frame queued, so each message of the batch would be that frame (not run).
- A second socket for large UDP frames. A classic filter cannot read the kind of offload, and `EINVAL` has no timestamp. eBPF needs a capability that the agent lacks (not built).
- A `tc` action. The kernel segments only on transmission, so it needs another device for each port, and would reorder (not built).

**Tests.** `a_datagram_with_fragmentation_offload_is_filtered_and_crosses_as_fragments_in_order`, `fragmentation_offload_on_a_fragment_is_dropped`, and on a real TAP `a_first_offloaded_datagram_behind_another_frame_is_transmitted` and `ipv4_fragments_of_an_offloaded_datagram_fit_the_uplink`. IPv6 is covered by the cases only.

**Cases.** `tap_port_drops_fragmentation_offload`, `fragmentation_offload_keeps_order`, `busy_tap_port_drops_first_offloaded_datagram`.

**Cost.** Two system calls for each frame from a guest's TAP, in place of one for each batch. The worker's time for a queued frame of 60 bytes, delivery to a socket behind a bridge included, rose from 5.8 to 6.9 µs (17%; medians of three alternating runs of 63,000 frames, development builds, on a busy machine). Frames to the guest, veth pairs and vhost-user are unaffected.
