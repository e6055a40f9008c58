"""Sends frames through agents' probe ports."""

import ipaddress
import socket
import struct
from dataclasses import dataclass

from .frames import UDP, build_frame
from .namespaces import check_condition

INGRESS, EGRESS = 0, 1
FORWARDED, GATE_CLOSED, LEASE_EXPIRED, NO_MATCHING_RULE, CONNECTION_REVOKED = 0, 1, 2, 4, 5
VM_ADDRESS, CLIENT_ADDRESS = int(ipaddress.IPv4Address("10.0.0.5")), int(ipaddress.IPv4Address("10.0.0.1"))
REPLY_TIMEOUT_S = 10


@dataclass(frozen=True)
class ProbeReply:
    verdict: int
    epoch: int
    version: int


class ProbeClient:
    """For one thread. It never repeats a request, so a lost one raises `TimeoutError`."""

    def __init__(self, addresses: dict[str, str]) -> None:
        self.addresses, self.sent_count = addresses, 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.settimeout(REPLY_TIMEOUT_S)

    def send_datagram(self, host: str, vm: str, direction: int, client_port: int, vm_port: int) -> ProbeReply:
        """Probes with a UDP datagram between a client and the VM."""
        addresses, ports = (CLIENT_ADDRESS, VM_ADDRESS), (client_port, vm_port)
        if direction == EGRESS:
            addresses, ports = (VM_ADDRESS, CLIENT_ADDRESS), (vm_port, client_port)
        self.sent_count += 1
        header = struct.pack("!QBB", self.sent_count, direction, len(vm)) + vm.encode()
        ip_address, port = self.addresses[host].rsplit(":", 1)
        self.socket.sendto(header + build_frame("52:54:00:00:00:05", addresses, ports, UDP), (ip_address, int(port)))
        tag, *fields = struct.unpack("!QBQQ", self.socket.recv(64))
        check_condition(tag == self.sent_count, f"{host} answered probe {tag} in place of {self.sent_count}")
        return ProbeReply(*fields)
