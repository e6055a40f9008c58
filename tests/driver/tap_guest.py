"""A guest that writes UDP datagrams, with or without fragmentation offload, to the TAP of a port."""

import contextlib
import fcntl
import os
import signal
import socket
import struct

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.errors import require
from driver.frames import UDP, compute_checksum
from driver.namespaces import create_peer, create_socket, run_shell
from driver.processes import is_stopped
from driver.rules import EGRESS_RULE
from driver.waiting import poll_condition

TUNSETIFF, IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x400454CA, 0x2, 0x1000, 0x4000
NEEDS_CHECKSUM, GSO_NONE, GSO_UDP, GSO_UDP_SEGMENTS = 1, 0, 3, 5
GUEST_IPV6_ADDRESS, PEER_IPV6_ADDRESS = "fd00::5", "fd00::9"
DESTINATION_OPTIONS, PORT = 60, 5000


class TapGuest:
    def __init__(self, cluster):
        self.cluster, self.identification = cluster, 0
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24", f"{PEER_IPV6_ADDRESS}/64"])
        run_shell("""ip link add uplink up type veth peer name uplink-br; ip link set uplink-br up master br0
                     ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up""")
        cluster.create_vm("guest", "host-0", [EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/vms/guest", {"mac": GUEST_MAC, "addresses": [GUEST_ADDRESS, GUEST_IPV6_ADDRESS]})
        cluster.run_local_command("host-0", "port", "attach", "guest", "--tap", "tap0", "--uplink", "uplink")
        self.tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.tap, TUNSETIFF, struct.pack("16sH22x", b"tap0", IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
        self.receiver = create_socket("peer", socket.SOCK_DGRAM, family=socket.AF_INET6, timeout_s=1)
        self.receiver.bind(("::", PORT))
        for family in (socket.AF_INET, socket.AF_INET6):
            require(
                poll_condition(lambda family=family: self.is_path_open(family)), "a small datagram is not delivered"
            )

    def is_path_open(self, family):
        self.send_datagram(b"small", family=family)
        return bool(self.receive_datagrams())

    def send_datagram(self, payload, gso_type=GSO_NONE, family=socket.AF_INET, has_options=False):
        length = 8 + len(payload)
        if family == socket.AF_INET:
            self.identification += 1
            addresses = socket.inet_aton(GUEST_ADDRESS) + socket.inet_aton(PEER_ADDRESS)
            start = struct.pack("!BBHHHBB", 0x45, 0, 20 + length, self.identification, 0, 64, UDP)
            headers = b"\x08\x00" + start + compute_checksum(start + addresses) + addresses
        else:
            addresses = b"".join(socket.inet_pton(family, text) for text in (GUEST_IPV6_ADDRESS, PEER_IPV6_ADDRESS))
            options = bytes([UDP, 0, 1, 4, 0, 0, 0, 0]) if has_options else b""
            start = struct.pack("!IHBB", 6 << 28, len(options) + length, DESTINATION_OPTIONS if options else UDP, 64)
            headers = b"\x86\xdd" + start + addresses + options
        headers = bytes.fromhex((PEER_MAC + GUEST_MAC).replace(":", "")) + headers
        pseudo_header_sum = bytes(byte ^ 0xFF for byte in compute_checksum(addresses + struct.pack("!HH", UDP, length)))
        gso_size = 0 if gso_type == GSO_NONE else 1400
        virtio_header = struct.pack("=BBHHHH", NEEDS_CHECKSUM, gso_type, len(headers) + 8, gso_size, len(headers), 6)
        os.write(
            self.tap, virtio_header + headers + struct.pack("!HHH", 4000, PORT, length) + pseudo_header_sum + payload
        )

    def receive_datagrams(self, expected_count=0):
        """Returns the payloads that arrive until there are `expected_count`, and then none for 1 s."""
        payloads = []
        with contextlib.suppress(TimeoutError):
            while True:
                self.receiver.settimeout(5 if len(payloads) < expected_count else 1)
                payloads.append(self.receiver.recv(65536))
        return payloads

    @contextlib.contextmanager
    def pause_agent(self):
        """Frames stay queued within the block."""
        process_id = self.cluster.run_local_command("host-0", "local", "status")["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        try:
            require(poll_condition(lambda: is_stopped(process_id)), "the agent does not stop")
            yield
        finally:
            os.kill(process_id, signal.SIGCONT)
