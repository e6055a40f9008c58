"""Sends TCP and UDP frames to the probe port."""

import socket
import struct

from fault_driver import REMOTE_ADDRESS, VM_ADDRESS
from history_driver import CLIENT_PORT, ETHERNET_HEADERS, INGRESS, get_address
from packet_driver import VERDICT_NAMES

TCP, UDP = 6, 17
ACK = 16


def send_packet(host, vm, direction, protocol, vm_port, remote_port, flags=ACK, numbers=(1, 1), timeout=2):
    """Returns the name of the verdict, or None without a reply. `numbers` are the TCP sequence and acknowledgement numbers."""
    endpoints = [(REMOTE_ADDRESS, remote_port), (VM_ADDRESS, vm_port)]
    (source, source_port), (destination, destination_port) = endpoints if direction == INGRESS else endpoints[::-1]
    if protocol == TCP:
        body = struct.pack("!HHIIBBHHH", source_port, destination_port, *numbers, 0x50, flags, 65535, 0, 0)
    else:
        body = struct.pack("!HHHH", source_port, destination_port, 8, 0)
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    frame = (
        ETHERNET_HEADERS[direction]
        + struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), 0, 0, 64, protocol, 0)
        + addresses
        + body
    )
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(timeout)
        probe_socket.sendto(
            struct.pack("!QBB", 1, direction, len(vm)) + vm.encode() + frame, (get_address(host), CLIENT_PORT)
        )
        try:
            verdict = probe_socket.recv(64)[8]
        except OSError:
            return None
    return VERDICT_NAMES[verdict] if verdict < len(VERDICT_NAMES) else f"verdict {verdict}"
