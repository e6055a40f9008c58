# Each datagram with fragmentation offload opened two sockets

**Found by** the independent tester of commit 2c2d3b0, a model. It was a regression of that commit.

**Symptom.** The worker's time for such a datagram of 2,000 bytes rose from about 20 to 37 µs.

**Cause.** The port reads the MTUs of both interfaces for [each such datagram](bug-tap-port-drops-fragmentation-offload.md), and opened a socket for each query.

**Fix.** Both queries use the packet socket that received the datagram. Nothing is cached, so a changed MTU applies at once.

**Test.** `tap::ipv4_fragments_of_an_offloaded_datagram_fit_the_uplink`, whose process can now open no descriptor. The case is `offloaded_datagrams_open_sockets`.

**Cost.** Up to six system calls for each such datagram remain.
