# A plugged port lost segmented UDP on Linux 6.1, and broke SCTP's checksum

- **Found by** an independent tester, a model.
- **Symptom.** 0 of 40 permitted datagrams of a local sender with `UDP_SEGMENT` arrived, and an SCTP packet had an Internet
  checksum.
- **Cause.** The veth pair advertised offloads that a packet socket's virtio header cannot describe.
- **Fix.** `port plug` turns them off on the uplink's peer, so the kernel completes them first: SCTP's two, `tx-gso-list`, and
  before Linux 6.2 UDP segmentation. It uses ethtool's netlink interface, and needs no program.
- **Rejected.** Turning UDP segmentation off on every kernel, which would split each batch that a later kernel passes whole.
- **Tests.** `udp_segmentation_stays_on_from_linux_6_2`. Case: `uplink_loses_offloaded_frames`, also with `--sctp`.
- **Cost.** Those frames are segmented in software. An older port needs a repeated `port plug`. The fix does not reach the
  interfaces of `port attach`, or a container's own end of its veth.
