#!/usr/bin/env python3
"""One tenant's offloaded frames with a tiny segment size stall a worker, and so every other VM on it, for about a second.

Trigger: VM `sender` writes 64 KB TCP frames with gso_size 1 to its TAP, 32 at a time and at most 320 a second, to a permitted
port of VM `receiver` on the same host. The receiver's TAP has no TSO, which its guest can choose. The kernel makes 65,000
packets of each frame inside the worker's sendmmsg, and a turn has up to 64 frames.
Expected (docs/packets.md, Ports; README.md, Limits): a flood slows only its own VM, and a turn stalls the worker for at most 4 ms.
Got: the datagrams of another tenant's VM are delayed by about a second, and `port list` takes as long.
--control: the same frames at the same rate with gso_size 1448.
"""

import fcntl
import os
import socket
import statistics
import struct
import threading
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.frames import ACK, TCP, build_frame, build_tcp_frame, build_tcp_segment
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule

TUNSETIFF, TAP_FLAGS = 0x400454CA, 0x0002 | 0x1000 | 0x4000  # IFF_TAP | IFF_NO_PI | IFF_VNET_HDR
SENDER_MAC, RECEIVER_MAC = bytes.fromhex("020000000001"), bytes.fromhex("020000000002")
SENDER_ADDRESS, RECEIVER_ADDRESS = "10.9.0.1", "10.9.0.2"
MEASUREMENT_S, MAX_DELAY_S = 8, 0.1


def create_tap_vm(cluster, name, mac, address):
    """Returns the descriptor that a hypervisor would hold."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", f"{name}-tap".encode(), TAP_FLAGS))
    run_shell(f"""ip link set {name}-tap up
                  ip link add {name}-up up type veth peer name {name}-br; ip link set {name}-br up master br0""")
    cluster.call_api(
        "PUT",
        f"/v1/vms/{name}",
        {"tenant": "other", "policies": ["other.web"], "mac": mac.hex(":"), "addresses": [address]},
    )
    cluster.call_api("POST", f"/v1/vms/{name}/place", {"host": "host-0"})
    cluster.run_local_command("host-0", "port", "attach", name, "--tap", f"{name}-tap", "--uplink", f"{name}-up")
    return descriptor


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "neighbor", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        cluster.call_api(
            "PUT", "/v1/policies/other.web", {"rules": [EGRESS_RULE, build_rule("web", 80, protocol="tcp")]}
        )
        sender_tap = create_tap_vm(cluster, "sender", SENDER_MAC, SENDER_ADDRESS)
        receiver_tap = create_tap_vm(cluster, "receiver", RECEIVER_MAC, RECEIVER_ADDRESS)
        # Teaches the bridge the receiver's MAC.
        os.write(
            receiver_tap,
            bytes(10) + SENDER_MAC + RECEIVER_MAC + build_tcp_frame(RECEIVER_ADDRESS, SENDER_ADDRESS, 1, 2)[12:],
        )
        segment = build_tcp_segment(SENDER_ADDRESS, RECEIVER_ADDRESS, 40000, 80, ACK) + bytes(65000)
        virtio_header = struct.pack("=BBHHHH", 1, 1, 54, 1448 if IS_CONTROL else 1, 34, 16)
        message = (
            virtio_header + RECEIVER_MAC + SENDER_MAC + build_frame(SENDER_ADDRESS, RECEIVER_ADDRESS, TCP, segment)[12:]
        )
        server, client = (
            create_socket("peer", socket.SOCK_DGRAM, timeout_s=30),
            create_socket("neighbor", socket.SOCK_DGRAM),
        )
        server.bind(("", 7))

        def measure_delay():
            sent_at = time.monotonic()
            client.sendto(b"data", (PEER_ADDRESS, 7))
            server.recv(16)
            return time.monotonic() - sent_at

        def send_frames():
            while not is_finished.wait(0.1):
                for _ in range(32):
                    os.write(sender_tap, message)

        measure_delay()
        is_finished, delays, deadline = threading.Event(), [], time.monotonic() + MEASUREMENT_S
        threading.Thread(target=send_frames, daemon=True).start()
        time.sleep(0.3)
        while time.monotonic() < deadline:
            delays.append(measure_delay())
            time.sleep(0.01)
        started_at = time.monotonic()
        cluster.run_local_command("host-0", "port", "list")
        list_s = time.monotonic() - started_at
        is_finished.set()
        return statistics.median(delays) > MAX_DELAY_S, (
            f"the neighbor's {len(delays)} datagrams had a median delay of {statistics.median(delays) * 1000:.1f} ms and a "
            f"maximum of {max(delays) * 1000:.1f} ms; `port list` took {list_s * 1000:.0f} ms"
        )


run_case(check_case, has_bridge=True)
