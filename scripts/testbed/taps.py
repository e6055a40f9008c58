"""Real TAPs whose guest is the script itself."""

import errno
import fcntl
import os
import select
import socket
import struct
import threading
from contextlib import suppress

from .frames import UDP, build_frame
from .namespaces import Namespace, enter_network_namespace

TUNSETIFF = 0x400454CA
IFF_TAP, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR = 0x2, 0x100, 0x1000, 0x4000
# Flags, kind of segmentation, header length, segment size, and the start and offset of a deferred checksum.
VIRTIO_HEADER = struct.Struct("=BBHHHH")
NO_OFFLOADS = bytes(VIRTIO_HEADER.size)
MAX_FRAME_SIZE = 1 << 17
PROBE_PORT = 6001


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


def connect_guest(host: Namespace, tap: str, guest: Namespace, interface: str = "eth0") -> None:
    """Copies frames between `tap` and a new interface of `guest`, as a hypervisor does, until either is deleted."""

    def copy_frames(first: int, second: int) -> None:
        try:
            while not stop_event.is_set():
                for source in select.select([first, second], [], [], 0.1)[0]:
                    frame = os.read(source, MAX_FRAME_SIZE)
                    # A TAP that is down refuses the frame.
                    with suppress(OSError):
                        os.write(first + second - source, frame)
        except OSError as error:
            if error.errno not in (errno.EBADFD, errno.EFAULT):
                raise

    stop_event = threading.Event()
    thread = threading.Thread(target=copy_frames, args=(open_tap_queue(host, tap), open_tap_queue(guest, interface)))
    thread.start()
    guest.cleanup.callback(thread.join)
    guest.cleanup.callback(stop_event.set)


def can_guest_reach_host(host: Namespace, tap: str, descriptor: int) -> bool:
    """Whether the host's own stack receives a frame on `tap` from its queue `descriptor`. The write delivers it."""
    frame = build_frame("ff:ff:ff:ff:ff:ff", (0, 0xFFFF_FFFF), (PROBE_PORT, PROBE_PORT), UDP)
    with host.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, tap.encode())
        receiver.bind(("", PROBE_PORT))
        try:
            os.write(descriptor, NO_OFFLOADS + frame)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        return bool(select.select([receiver], [], [], 0.02)[0])
