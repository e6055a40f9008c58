"""Floods real TAP ports from several CPUs, and records the latest send time of each frame template that has passed."""

import mmap
import random
import socket
import struct
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path

from .cluster import Host
from .namespaces import Testbed, check_condition, stop_process
from .taps import NO_OFFLOADS, open_tap_queue

ETH_P_ALL, SO_RCVBUFFORCE, SOL_PACKET, PACKET_IGNORE_OUTGOING = 3, 33, 263, 23
REMOTE_MAC = bytes.fromhex("020000000001")
# `struct template`, and the size of `struct trailer`.
TEMPLATE, PAYLOAD_LENGTH = struct.Struct("=QQQII128s"), 16
LAST_DELIVERED_NS, SENT_COUNT, DELIVERED_COUNT = range(3)


@dataclass(frozen=True)
class Flow:
    vm: str
    group: str
    mac: str
    # The VM's first.
    addresses: tuple[str, str]
    ports: tuple[int, int]

    def build_frame(self, is_egress: bool, tcp_header: tuple[int, int, int] | None) -> bytes:
        """`tcp_header` is the sequence number, the acknowledgement number and the flags. Checksums are zero."""
        order = 1 if is_egress else -1
        addresses = b"".join(ip_address(address).packed for address in self.addresses[::order])
        if tcp_header:
            header = struct.pack("!HHIIBBHI", *self.ports[::order], *tcp_header[:2], 0x50, tcp_header[2], 65535, 0)
        else:
            header = struct.pack("!HHHH", *self.ports[::order], 8 + PAYLOAD_LENGTH, 0)
        segment, protocol = header + bytes(PAYLOAD_LENGTH), 6 if tcp_header else 17
        if len(addresses) == 8:
            ip_header = struct.pack("!HHHIBBH", 0x0800, 0x4500, 20 + len(segment), 0, 64, protocol, 0)
        else:
            ip_header = struct.pack("!HIHBB", 0x86DD, 6 << 28, len(segment), protocol, 64)
        macs = b"".join([REMOTE_MAC, bytes.fromhex(self.mac.replace(":", ""))][::order])
        return (NO_OFFLOADS if is_egress else b"") + macs + ip_header + addresses + segment


@dataclass(frozen=True)
class Template:
    flow: Flow
    host: str
    is_egress: bool
    tcp_header: tuple[int, int, int] | None


class FrameFlood:
    def __init__(self, testbed: Testbed) -> None:
        self.testbed, self.templates, self.descriptors = testbed, list[Template](), list[int]()
        self.descriptor_indexes = dict[tuple[str, str], int]()
        self.peer = testbed.create_namespace("peer")
        self.peer.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")

    def add_port(self, host: Host, vm: str) -> None:
        """Each port has a link of its own to the peer, so only a gate decides which host forwards."""
        host.namespace.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")
        tap, peer_interface = open_tap_queue(host.namespace, f"tap-{vm}"), f"{host.id}-{vm}"
        host.namespace.connect_namespace(f"up-{vm}", self.peer, peer_interface)
        host.run_local_command("port", "attach", vm, "--tap", f"tap-{vm}", "--uplink", f"up-{vm}")
        host.namespace.run_ip(f"link set tap-{vm} txqueuelen 20000 up")
        peer = self.testbed.cleanup.enter_context(self.peer.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
        peer.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        peer.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        peer.bind((peer_interface, ETH_P_ALL))
        peer.setblocking(False)
        self.descriptor_indexes[host.id, vm] = len(self.descriptors)
        self.descriptors += [peer.fileno(), tap]

    def find_descriptor_index(self, template: Template) -> int:
        return self.descriptor_indexes[template.host, template.flow.vm] + template.is_egress

    def start_flood(self, thread_count: int) -> None:
        program, path = self.testbed.directory / "frame_flood", self.testbed.memory_directory / "templates"
        subprocess.run(["cc", "-O2", "-pthread", "-o", program, Path(__file__).with_suffix(".c")], check=True)
        random.Random(0).shuffle(self.templates)
        with path.open("wb+") as file:
            for template in self.templates:
                frame = template.flow.build_frame(template.is_egress, template.tcp_header)
                file.write(TEMPLATE.pack(0, 0, 0, self.find_descriptor_index(template), len(frame), frame))
            file.flush()
            self.words = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        arguments = map(str, [program, path, len(self.templates), thread_count, *self.descriptors])
        self.process = subprocess.Popen(["nice", "-n", "5", *arguments], pass_fds=self.descriptors)
        self.testbed.cleanup.callback(stop_process, self.process)

    def select_templates(self, is_selected: Callable[[Template], bool]) -> list[int]:
        indexes = [index for index, template in enumerate(self.templates) if is_selected(template)]
        check_condition(bool(indexes), "no template is selected")
        return indexes

    def read_field(self, field: int, indexes: list[int]) -> list[int]:
        check_condition(self.process.poll() is None, "the flood has ended: a frame may have left through another port")
        values = self.words[field :: TEMPLATE.size // 8].tolist()
        return [values[index] for index in indexes]
