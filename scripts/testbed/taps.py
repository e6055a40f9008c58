"""Real TAPs whose guest is the script itself."""

import fcntl
import os
import struct

from .namespaces import Namespace, enter_network_namespace

TUNSETIFF = 0x400454CA
IFF_TAP, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR = 0x2, 0x100, 0x1000, 0x4000
# Flags, kind of segmentation, header length, segment size, and the start and offset of a deferred checksum.
VIRTIO_HEADER = struct.Struct("=BBHHHH")
NO_OFFLOADS = bytes(VIRTIO_HEADER.size)


def open_tap_queue(namespace: Namespace, name: str) -> int:
    """Creates the TAP if it is new. Each frame on the descriptor follows a virtio header."""
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{namespace.name}") as target:
        enter_network_namespace(target.fileno())
        try:
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        finally:
            enter_network_namespace(original.fileno())
    namespace.cleanup.callback(os.close, descriptor)
    flags = IFF_TAP | IFF_MULTI_QUEUE | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    return descriptor
