"""One VM on real TAPs of several hosts, a peer on their network, and a record of every frame that either receives.

A frame carries the time before it was sent. So one with a later time than an acknowledgement was judged after it.
"""

import os
import select
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from ipaddress import IPv4Address

from .cluster import Cluster, Host
from .filters import CLIENT_ADDRESSES, VM_ADDRESSES, VM_ID, VM_MAC
from .frames import SENDER_MAC, TCP, UDP, build_frame
from .namespaces import Argument, JsonValue, wait_until
from .taps import NO_OFFLOADS, open_tap_queue

ETH_P_ALL, SO_RCVBUFFORCE = 3, 33
LOCAL_PORT = 40000
# The end of each frame: a marker, the index of the sender's host, and the time.
TRAILER = struct.Struct("!8sBQ")
MARKER = b"recorded"
PEER_INDEX = 255
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10


@dataclass(frozen=True)
class Delivery:
    """A frame from the VM on the host with `host_index`, or to it."""

    is_egress: bool
    host_index: int
    remote_port: int
    sent_ns: int


def build_packet(is_egress: bool, remote_port: int, payload: bytes, tcp_header: tuple[int, int, int] | None) -> bytes:
    """`tcp_header` is the sequence number, the acknowledgement number and the flags. Without it the packet is UDP."""
    order = 1 if is_egress else -1
    source, destination = [int(IPv4Address(addresses[4])) for addresses in (VM_ADDRESSES, CLIENT_ADDRESSES)][::order]
    source_port, destination_port = [LOCAL_PORT, remote_port][::order]
    frame = bytearray(
        build_frame(VM_MAC, (source, destination), (source_port, destination_port), TCP if tcp_header else UDP, payload)
    )
    if is_egress:
        frame[:12] = SENDER_MAC + frame[:6]
    if tcp_header:
        struct.pack_into("!IIBB", frame, 38, *tcp_header[:2], 0x50, tcp_header[2])
    return bytes(frame)


class RecordedNetwork:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.taps, self.deliveries = cluster, list[int](), list[Delivery]()
        self.fabric, peer = (cluster.testbed.create_namespace(label) for label in ("fabric", "peer"))
        for namespace in (self.fabric, peer):
            namespace.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")
        # Without learning, every host gets the frames for the VM, and only its gate decides.
        self.fabric.run_ip("link add bridge up type bridge ageing_time 0 mcast_snooping 0")
        self.fabric.try_command("sysctl", "net.bridge.bridge-nf-call-iptables=0")
        peer.connect_namespace("eth0", self.fabric, "peer0", bridge="bridge")
        self.peer = peer.create_socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        self.peer.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.peer.bind(("eth0", ETH_P_ALL))
        self.peer.setblocking(False)
        self.read_lock = threading.Lock()

    def add_host(self, *launcher: Argument) -> Host:
        host = self.cluster.add_host(*launcher)
        host.namespace.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")
        self.taps.append(open_tap_queue(host.namespace, "tap0"))
        host.namespace.connect_namespace("uplink", self.fabric, host.id, bridge="bridge")
        host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")
        host.namespace.run_ip("link set tap0 txqueuelen 10000 up")
        return host

    def create_frame(self, host_index: int, remote_port: int, tcp_header: tuple[int, int, int] | None = None) -> bytes:
        """Returns a frame of the VM on that host, or with `PEER_INDEX` one of the peer."""
        trailer = TRAILER.pack(MARKER, host_index, time.monotonic_ns())
        return build_packet(host_index != PEER_INDEX, remote_port, bytes(7) + trailer, tcp_header)

    def send_frame(self, host_index: int, remote_port: int, tcp_header: tuple[int, int, int] | None = None) -> None:
        frame = self.create_frame(host_index, remote_port, tcp_header)
        if host_index == PEER_INDEX:
            self.peer.send(frame)
        else:
            os.write(self.taps[host_index], NO_OFFLOADS + frame)

    def read_frames(self, timeout_s: float = 0) -> None:
        """Records until no frame has arrived for `timeout_s`."""
        with self.read_lock:
            while readable := select.select([self.peer.fileno(), *self.taps], [], [], timeout_s)[0]:
                for descriptor in readable:
                    with suppress(BlockingIOError):
                        self.record_frame(descriptor, os.read(descriptor, 70000))

    def record_frame(self, descriptor: int, frame: bytes) -> None:
        marker, sender_index, sent_ns = TRAILER.unpack(frame[-TRAILER.size :])
        if marker != MARKER:
            return
        if descriptor in self.taps and sender_index == PEER_INDEX:
            remote_port = int.from_bytes(frame[len(NO_OFFLOADS) :][34:36])
            self.deliveries.append(Delivery(False, self.taps.index(descriptor), remote_port, sent_ns))
        elif descriptor not in self.taps and sender_index != PEER_INDEX:
            self.deliveries.append(Delivery(True, sender_index, int.from_bytes(frame[36:38]), sent_ns))

    def list_deliveries(self, start_ns: int, remote_port: int | None = None) -> list[Delivery]:
        """Returns the frames that were sent after `start_ns`."""
        deliveries = self.deliveries[:]
        return [item for item in deliveries if item.sent_ns > start_ns and remote_port in (None, item.remote_port)]

    @contextmanager
    def send_continuously(self, remote_ports: list[int], interval_s: float = 0.0005) -> Iterator[list[int]]:
        """Sends on every TAP and from the peer. Yields a list whose one item is the number of rounds so far."""
        is_stopping, round_count = threading.Event(), [0]

        def send_rounds() -> None:
            while not is_stopping.wait(interval_s):
                for sender_index in (*range(len(self.taps)), PEER_INDEX):
                    for remote_port in remote_ports:
                        self.send_frame(sender_index, remote_port)
                round_count[0] += 1
                self.read_frames()

        self.read_frames()
        self.deliveries.clear()
        thread = threading.Thread(target=send_rounds)
        thread.start()
        try:
            yield round_count
        finally:
            is_stopping.set()
            thread.join()
            self.read_frames(0.2)

    def wait_for_both_directions(self, remote_port: int, host_index: int = 0) -> None:
        start_ns = time.monotonic_ns()

        def has_both_directions() -> bool:
            deliveries = self.list_deliveries(start_ns, remote_port)
            return len({item.is_egress for item in deliveries if item.host_index == host_index}) == 2

        wait_until(has_both_directions, f"the flow to port {remote_port} passes in both directions")


def read_port(host: Host) -> JsonValue:
    return host.run_local_command("port", "list")[0]
