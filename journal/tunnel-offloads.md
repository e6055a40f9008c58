# TCP inside a tunnel

TCP inside VXLAN reached a VM behind a veth uplink at 0.1 to 0.2 Mbit/s, against 6,000 to 7,000 unfiltered, and the filter counted no drop.

## Cause

The first guess was that the packet socket refuses such a frame with `EINVAL` on receipt, which the port ignored. `strace` showed no `EINVAL`.
The socket delivers the frame with `gso_type` TCPv4 and `csum_start` 84, the inner TCP header: the virtio header has no field for the tunnel.
`sendmmsg` then fails with `ENOMEM`, because the frame's outer protocol is UDP. 26 of 131 frames were lost that way, and only retransmitted
single segments arrived. They were counted, but only in the port's `transmit_errors`.

## Options

| Option | Result |
|---|---|
| Turn off tunnel segmentation on the uplink's veth peer | Not built. The peer can be in another namespace, a NIC merges frames by GRO instead, and each kind of interface needs its own setting |
| The virtio header's tunnel extension | Not built. The port's devices use the 10-byte header |
| **Segment in the port** | 1,056, 1,602 and 1,650 Mbit/s, against 11,800 to 13,300 unfiltered, on a loaded machine |

The port finds the inner IP header by searching for the one whose payload starts at `csum_start` and ends with the frame. It therefore parses
no VXLAN or Geneve header. The inner checksum stays deferred, and an outer UDP or GRE checksum follows from the inner pseudo-header's sum, so
the payload is copied but never summed. A guest chooses the segment size, so a frame may make at most 256 packets.

The test kernel has no GRE, IP in IP or Geneve. GRE and IP in IP are compared byte for byte with independently built packets; only VXLAN ran
through a kernel.

## Losses that were not counted

Overflows of the socket's queue, frames that do fail with `EINVAL`, and fragments that were held when a gate reopened.
