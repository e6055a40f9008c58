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

import migration_driver as driver
import packet_driver

ADDRESS, PORT, MORE_FRAGMENTS = "10.0.0.9", 2049, 0x2000


def run_case(testbed, arguments):
    rule = packet_driver.build_rule("nfs", PORT, "allow", protocol="udp")
    packet_driver.create_guest(testbed.cluster, "vm", "host-0", [rule], "02:00:00:00:00:09", [f"{ADDRESS}/24"])
    receiver, sender = (packet_driver.create_socket(name, socket.SOCK_DGRAM) for name in ("vm", "client"))
    receiver.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    receiver.bind((ADDRESS, PORT))
    sender.sendto(bytes(3000), (ADDRESS, PORT))
    driver.require_condition(len(receiver.recv(65536)) == 3000, "a fragmented datagram does not arrive")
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
        link = packet_driver.create_socket("client", socket.SOCK_RAW, socket.AF_PACKET)
        link.bind(("eth0", 0))
        for part, field in ((datagram[:1000], MORE_FRAGMENTS), (datagram[1000:], 1000 // 8)):
            frame = packet_driver.build_frame(driver.CLIENT_ADDRESS, ADDRESS, packet_driver.UDP, part, 7, field)
            link.send(bytes.fromhex("020000000009020000000001") + frame[12:])
            if field == MORE_FRAGMENTS:
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        counts["sent"] = 1
        receive_datagrams()
    has_bug = counts["received"] < counts["sent"]
    return has_bug, f"{'BUG' if has_bug else 'OK'}: {counts['received']} of {counts['sent']} datagrams arrived"


def add_arguments(parser):
    parser.add_argument("--stream", action="store_true", help="send a stream of datagrams; depends on timing")


driver.run_script(run_case, __doc__, needs_qemu=False, host_count=1, add_arguments=add_arguments)
