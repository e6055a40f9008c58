"""Ethernet frames."""

import socket
import struct

from driver.addresses import REMOTE_ADDRESS, REMOTE_MAC, VM_ADDRESS, VM_MAC

INGRESS, EGRESS = 0, 1
ICMP, TCP, UDP, ICMPV6 = 1, 6, 17, 58
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
MAC_HEADERS = {
    INGRESS: bytes.fromhex((VM_MAC + REMOTE_MAC).replace(":", "")),
    EGRESS: bytes.fromhex((REMOTE_MAC + VM_MAC).replace(":", "")),
}


def pack_address(address):
    address = str(address)
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def compute_checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~total & 0xFFFF)


def build_frame(source, destination, protocol, payload, identification=0, fragment_field=0, direction=INGRESS):
    """`direction` decides only the order of the MAC addresses."""
    addresses = pack_address(source) + pack_address(destination)
    if len(addresses) == 32:
        ether_type, header = b"\x86\xdd", struct.pack("!IHBB", 6 << 28, len(payload), protocol, 64)
    else:
        start = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(payload), identification, fragment_field, 64, protocol)
        ether_type, header = b"\x08\x00", start + compute_checksum(start + addresses)
    return MAC_HEADERS[direction] + ether_type + header + addresses + payload


def build_tcp_segment(source, destination, source_port, destination_port, flags, sequence=1000, acknowledgement=0):
    start = struct.pack("!HHIIBBH", source_port, destination_port, sequence, acknowledgement, 0x50, flags, 65535)
    pseudo_header = pack_address(source) + pack_address(destination) + struct.pack("!HH", TCP, 20)
    return start + compute_checksum(pseudo_header + start) + b"\0\0"


def build_tcp_frame(
    source, destination, source_port, destination_port, flags=SYN, sequence=1000, acknowledgement=0, direction=INGRESS
):
    segment = build_tcp_segment(source, destination, source_port, destination_port, flags, sequence, acknowledgement)
    return build_frame(source, destination, TCP, segment, direction=direction)


def build_udp_frame(source, destination, source_port, destination_port, payload=b"data", direction=INGRESS):
    datagram = struct.pack("!HHHH", source_port, destination_port, 8 + len(payload), 0) + payload
    return build_frame(source, destination, UDP, datagram, direction=direction)


def build_transport_header(protocol, source_port, destination_port):
    """Returns the start of a flow, without a checksum. For ICMP, the ports are the type and the code."""
    if protocol == TCP:
        return struct.pack("!HHIIBBHHH", source_port, destination_port, 1, 0, 0x50, SYN, 1000, 0, 0)
    if protocol in (ICMP, ICMPV6):
        return struct.pack("!BBHHH", source_port, destination_port, 0, 1, 1)
    return struct.pack("!HHHH", source_port, destination_port, 12, 0) + bytes(4)


def build_handshake(client, server, client_port, server_port, direction=INGRESS):
    """Returns the packets of a handshake whose SYN travels in `direction`. The next sequence numbers are 1001 and 5001."""
    return [
        (build_tcp_frame(client, server, client_port, server_port), direction),
        (build_tcp_frame(server, client, server_port, client_port, SYN | ACK, 5000, 1001), 1 - direction),
        (build_tcp_frame(client, server, client_port, server_port, ACK, 1001, 5001), direction),
    ]


def order_endpoints(direction, vm_port, remote_port):
    """Returns (source, destination, source port, destination port) of a packet between VM_ADDRESS and REMOTE_ADDRESS."""
    if direction == INGRESS:
        return REMOTE_ADDRESS, VM_ADDRESS, remote_port, vm_port
    return VM_ADDRESS, REMOTE_ADDRESS, vm_port, remote_port
