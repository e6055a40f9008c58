"""On Debian 12's kernel, a plugged port loses every permitted UDP datagram that a local sender has batched.

Trigger: Linux 6.1. A container on the bridge sends to a guest with `UDP_SEGMENT`, as QUIC servers do. With --sctp, on Linux 6.12, it opens
an SCTP association to a guest whose NIC has no checksum offload.
Expected (docs/packets.md, Ports): "Checksum and segmentation offloads stay on", and the guest receives what its rules allow.
Got: the veth pair of `port plug` advertises both offloads, and a packet socket's virtio header can describe neither. The datagrams
are lost, while `vm ports` shows `open`. The SCTP packet arrives with an Internet checksum in the place of its CRC.
--control: the TAP is on the bridge, without a port.
"""

import sys

from driver.case import IS_CONTROL
from driver.debian_machine import CLUSTER_SCRIPT, run_machine_case

IS_SCTP = "--sctp" in sys.argv
GUEST_SCRIPT = """
import ctypes, fcntl, os, select, socket, struct, sys, time

TUNSETIFF, TAP_FLAGS, UDP_SEGMENT, SCTP, GUEST = 0x400454CA, 0x1002, 103, 132, ("10.0.0.5", 443)

def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)

def receive_payloads(protocol):
    payloads, deadline = [], time.monotonic() + 2
    while select.select([tap], [], [], max(0, deadline - time.monotonic()))[0]:
        frame = os.read(tap, 65536)
        if frame[12:14] == b"\\x08\\x00" and frame[23] == protocol:
            payloads.append(frame[34:])
    return payloads

tap = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"tap0", TAP_FLAGS))
time.sleep(3)
assert ctypes.CDLL(None).setns(os.open("/run/netns/sender", os.O_RDONLY), 0) == 0
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.sendto(bytes(1200), GUEST)
print(f"RESULT plain_count={len(receive_payloads(socket.IPPROTO_UDP))}")
if sys.argv[1] == "sctp":
    sender = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK, SCTP)
    sender.connect_ex(GUEST)
    packets = receive_payloads(SCTP)[:1]
    print(f"{len(packets)} of 1 SCTP packets have arrived")
    valid_count = sum(item[8:12] == compute_crc32c(item[:8] + bytes(4) + item[12:]) for item in packets)
    print(f"RESULT received={valid_count}/1")
else:
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
    for _ in range(10):
        sender.sendto(bytes(4 * 1200), GUEST)
    print(f"RESULT received={len(receive_payloads(socket.IPPROTO_UDP))}/40")
"""
PLUG_COMMANDS = """
echo '[{"id": "all", "priority": 1, "direction": "ingress", "action": "allow"}]' | epochwall policy apply acme.web -
epochwall vm create web-1 --tenant acme --policies acme.web --mac 52:54:00:00:00:05 --addresses 10.0.0.5
epochwall vm place web-1 --host agent
epochwall port plug web-1 --tap tap0 --bridge br0
"""


def check_case(machine):
    machine.write_file("guest.py", GUEST_SCRIPT)
    results = machine.run_script(f"""
uname -r; modprobe tun; modprobe sctp; sh /postinst configure
ip link add br0 up type bridge
ip netns add sender; ip link add sender up master br0 type veth peer name eth0 netns sender
ip -n sender address add 10.0.0.1/24 dev eth0; ip -n sender link set eth0 up
{"ip tuntap add tap0 mode tap; ip link set tap0 up master br0" if IS_CONTROL else CLUSTER_SCRIPT + PLUG_COMMANDS}
ip -n sender neighbor add 10.0.0.5 lladdr 52:54:00:00:00:05 dev eth0
python3 /guest.py {"sctp" if IS_SCTP else "udp"}
{"" if IS_CONTROL else "epochwall vm ports web-1"}
""")
    if results["plain_count"] != "1":
        raise RuntimeError(f"{results['plain_count']} of 1 plain datagrams have reached the guest")
    received_count, sent_count = results["received"].split("/")
    return (
        received_count != sent_count,
        f"{received_count} of {sent_count} permitted packets have reached the guest intact",
    )


run_machine_case(check_case, "backports" if IS_SCTP else "stable")
