"""Builds IPv4 frames for raw sockets."""

import struct

TCP, UDP = 6, 17
SENDER_MAC = bytes.fromhex("020000000001")


def compute_checksum(data: bytes) -> bytes:
    padded = data + b"\0" * (len(data) % 2)
    return (0xFFFF - (int.from_bytes(padded) % 0xFFFF or 0xFFFF)).to_bytes(2)


def build_frame(
    mac: str, addresses: tuple[int, int], ports: tuple[int, int], protocol: int, payload: bytes = b""
) -> bytes:
    """Returns a TCP SYN or a UDP datagram to `mac`. `addresses` and `ports` are (source, destination)."""
    if protocol == TCP:
        header, checksum_offset = struct.pack("!HHIIBBHHH", *ports, 1, 0, 0x50, 0x02, 65535, 0, 0), 16
    else:
        header, checksum_offset = struct.pack("!HHHH", *ports, 8 + len(payload), 0), 6
    segment = bytearray(header + payload)
    pseudo_header = struct.pack("!IIHH", *addresses, protocol, len(segment))
    segment[checksum_offset : checksum_offset + 2] = compute_checksum(pseudo_header + segment)
    ip_header = bytearray(struct.pack("!BBHHHBBHII", 0x45, 0, 20 + len(segment), 0, 0, 64, protocol, 0, *addresses))
    ip_header[10:12] = compute_checksum(bytes(ip_header))
    return (bytes.fromhex(mac.replace(":", "")) + SENDER_MAC + b"\x08\x00" + ip_header + segment).ljust(60, b"\0")
