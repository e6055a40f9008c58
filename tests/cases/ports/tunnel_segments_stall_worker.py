"""One guest's small offloaded tunnel frames stall the shared worker for about 50 ms per turn.

Trigger: a vhost-user guest with a kernel uplink keeps its transmit ring full of 346-byte UDP tunnel frames whose virtio
header asks for TCP segments of one byte. Its policy allows egress. The control floods frames without segmentation.
Expected (docs/packets.md: a VM with a flood "slows only itself"; README.md: a tenant can stall a worker for 4 ms): the
median round trip to another VM of the host stays under 20 ms.
Got: about 110 ms, against 0.5 ms under the control's flood. One turn sends 64 frames of 256 segments each.
"""

import socket
import statistics
import struct
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.frames import ACK, TCP, build_frame, build_tcp_segment, build_udp_frame
from driver.guests import create_guest
from driver.namespaces import create_socket, run_shell
from driver.rules import EGRESS_RULE, build_rule
from driver.testbed import run_testbed_case
from driver.vhost_user import MockGuest

NEIGHBOR_ADDRESS, SINK_MAC, SEGMENT_COUNT, LIMIT_MS = "10.0.0.9", "02:00:00:00:00:ee", 256, 20
# VIRTIO_NET_F_CSUM, VIRTIO_NET_F_HOST_TSO4 and VIRTIO_F_VERSION_1.
FEATURES = 1 | 1 << 11 | 1 << 32
ECHO_SERVER = """
import socket
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("", 7))
while True:
    server.sendto(*server.recvfrom(64))
"""


def build_message(is_segmented):
    segment = build_tcp_segment("10.9.0.1", "10.9.0.2", 1000, 80, ACK) + bytes(SEGMENT_COUNT)
    inner_packet = build_frame("10.9.0.1", "10.9.0.2", TCP, segment)[14:]
    frame = build_udp_frame(GUEST_ADDRESS, "10.0.0.77", 1000, 4789, bytes(8) + inner_packet)
    frame = bytes.fromhex((SINK_MAC + GUEST_MAC).replace(":", "")) + frame[12:]
    header = struct.pack("=BBHHHHH", 1, 1, 0, 1, len(frame) - len(segment), 16, 0) if is_segmented else bytes(12)
    return header + frame


def check_case(testbed, arguments):
    rules = [build_rule("echo", 7)]
    create_guest(testbed.cluster, "neighbor", "host-0", rules, "02:00:00:00:00:09", [f"{NEIGHBOR_ADDRESS}/24"])
    testbed.start_process(["ip", "netns", "exec", "neighbor", sys.executable, "-c", ECHO_SERVER])
    # The bridge drops the flood itself, so that none of it reaches the neighbor's port.
    run_shell(f"bridge fdb add {SINK_MAC} dev br0 self permanent")
    testbed.create_vm("web", "host-0", [EGRESS_RULE])
    guest = MockGuest(testbed.directory / "web.vhost")
    testbed.run_local_command(
        "host-0",
        "port",
        "attach",
        "web",
        "--vhost-user",
        testbed.directory / "web.vhost",
        "--uplink",
        testbed.create_uplink(),
    )
    guest.start_device(FEATURES)
    message = build_message(is_segmented=not arguments.control)
    guest.memory[guest.BUFFER_START : guest.BUFFER_START + len(message)] = message
    guest.write_descriptor(guest.TRANSMIT_QUEUE, 0, guest.BUFFER_START, len(message))
    client = create_socket("client", socket.SOCK_DGRAM)
    client.connect((NEIGHBOR_ADDRESS, 7))
    time.sleep(1)
    round_trips_ms, deadline = [], time.monotonic() + 5
    while (sent_at := time.monotonic()) < deadline:
        guest.offer_chains(
            guest.TRANSMIT_QUEUE, [0] * (guest.QUEUE_SIZE - guest.count_unused_chains(guest.TRANSMIT_QUEUE))
        )
        client.send(b"x")
        client.recv(64)
        round_trips_ms.append((time.monotonic() - sent_at) * 1000)
    received_counts = {port["vm"]: port["received"] for port in testbed.run_local_command("host-0", "port", "list")}
    median_ms = statistics.median(round_trips_ms)
    return (
        median_ms > LIMIT_MS,
        f"the other VM's median round trip is {median_ms:.1f} ms; the ports received {received_counts} frames",
    )


run_testbed_case(check_case, needs_qemu=False)
