# An offload header on a later fragment reached denied ports

**Found by** the independent packet tester, a model.

**Symptom.** A vhost-user guest sent a permitted first fragment, and then a later one with UDP fragmentation in its virtio header. The uplink's kernel fragmented it again from offset 0, so its payload became a UDP header that the filter never read.

**Cause.** The filter checked a virtio header only if it deferred a checksum, and never read the kind of segmentation.

**Fix.** `virtio::check_header` accepts a segmentation only for a whole datagram of that protocol and family whose transport header is where the virtio header says, or for a tunnel that the port segments itself. A deferred checksum cannot start before the transport header. The fuzz target `packets` sends virtio headers and changed source addresses through a real port, and checks its output with another parser.

**Tests.** `no_fragment_passes_with_any_segmentation`, `a_segmentation_passes_only_if_it_describes_its_frame`.

**Cases.** `udp_fragmentation_offload_bypasses_rules`.

**Cost.** One more byte tested for each frame of a real port, and a few comparisons for each offloaded one. Some frames that counted as `transmit_errors` are now `invalid_offload`.
