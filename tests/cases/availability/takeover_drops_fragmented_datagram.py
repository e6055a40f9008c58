#!/usr/bin/env python3
"""A takeover drops the later fragments of each datagram whose first fragment the predecessor has forwarded.

Trigger: a peer sends the first fragment of a permitted UDP datagram to a guest on a real port, the operator runs `local restart`,
and the peer sends the second. `--stream` instead sends whole datagrams of 60,000 bytes from an ordinary socket during 30 takeovers.
Expected (P6): a takeover drops no permitted traffic.
Got: the successor does not know the first fragment, and drops the others as `missing_first_fragment`.
--control: the command is `local status`.
"""

import contextlib
import socket
import struct
import subprocess
import threading
import time

from driver.addresses import CLIENT_ADDRESS
from driver.errors import require
from driver.frames import UDP, build_frame
from driver.guests import create_guest
from driver.namespaces import create_socket
from driver.rules import build_rule
from driver.testbed import run_testbed_case

ADDRESS, PORT, MORE_FRAGMENTS = "10.0.0.9", 2049, 0x2000


def check_case(testbed, arguments):
    rule = build_rule("nfs", PORT)
    create_guest(testbed.cluster, "vm", "host-0", [rule], "02:00:00:00:00:09", [f"{ADDRESS}/24"])
    receiver, sender = (create_socket(name, socket.SOCK_DGRAM) for name in ("vm", "client"))
    receiver.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    receiver.bind((ADDRESS, PORT))
    sender.sendto(bytes(3000), (ADDRESS, PORT))
    require(len(receiver.recv(65536)) == 3000, "a fragmented datagram does not arrive")
    data_directory = testbed.cluster.nodes["host-0"]["data_directory"]
    action = "status" if arguments.control else "restart"
    command = [testbed.cluster.binary, "local", action, "--data-directory", data_directory]
    counts, is_finished = {"sent": 0, "received": 0}, threading.Event()

    def receive_datagrams():
        with contextlib.suppress(TimeoutError):
            while receiver.recv(65536):
                counts["received"] += 1

    def send_datagrams():
        while not is_finished.wait(0.001):
            sender.sendto(bytes(60000), (ADDRESS, PORT))
            counts["sent"] += 1

    if arguments.stream:
        threads = [threading.Thread(target=target) for target in (receive_datagrams, send_datagrams)]
        for thread in threads:
            thread.start()
        for _ in range(30):
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            time.sleep(0.2)
        is_finished.set()
        for thread in threads:
            thread.join()
    else:
        datagram = struct.pack("!HHHH", 4000, PORT, 2000, 0) + bytes(1992)
        link = create_socket("client", socket.SOCK_RAW, socket.AF_PACKET)
        link.bind(("eth0", 0))
        for part, field in ((datagram[:1000], MORE_FRAGMENTS), (datagram[1000:], 1000 // 8)):
            frame = build_frame(CLIENT_ADDRESS, ADDRESS, UDP, part, 7, field)
            link.send(bytes.fromhex("020000000009020000000001") + frame[12:])
            if field == MORE_FRAGMENTS:
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        counts["sent"] = 1
        receive_datagrams()
    has_bug = counts["received"] < counts["sent"]
    return has_bug, f"{counts['received']} of {counts['sent']} datagrams arrived"


def add_arguments(parser):
    parser.add_argument("--stream", action="store_true", help="send a stream of datagrams; depends on timing")


run_testbed_case(check_case, needs_qemu=False, host_count=1, add_arguments=add_arguments)
