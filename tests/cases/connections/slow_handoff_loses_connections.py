#!/usr/bin/env python3
"""NB3: a handoff that outlasts 250 ms opens the target without the newest connections, and a takeover then loses them.

Trigger: a migration is staged. TCP between the hosts is reset for about 2 s, in which the guest opens a TCP connection and
the cutover returns 200. The source's agent is reloaded (`--take-over`) before that ends.
Expected (Connections, docs/architecture.md, docs/hypervisor.md): the connection passes on the target, at the latest when the link works again.
Got: the target drops its packets from the cutover on, and the new agent never delivers the table.
--no-takeover: the agent is not reloaded. Only a permanent loss counts; the temporary drop is printed.
--long-partition: the agent is not reloaded, and the link drops packets for 12 s.
--control: the link has no fault.
"""

import socket
import struct
import subprocess
import sys
import time

from driver.addresses import CLIENT_PORT, REMOTE_ADDRESS, VM_ADDRESS, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import FORWARDED
from driver.waiting import read_clock, wait_until

SYN, ACK = 0x02, 0x10
IS_LONG_PARTITION = "--long-partition" in sys.argv
FAULT_SECONDS = 12 if IS_LONG_PARTITION else 2


def block_handoff_link():
    action = "drop" if IS_LONG_PARTITION else "reject with tcp reset"
    rule = f"ip saddr {get_address('host-0')} ip daddr {get_address('host-1')} meta l4proto tcp {action}"
    script = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule};\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def is_segment_forwarded(host, direction, flags):
    endpoints = [(VM_ADDRESS, 40000, 1000), (REMOTE_ADDRESS, 443, 5000)]
    (source, source_port, sequence), (destination, destination_port, peer_sequence) = endpoints[
        :: 1 if direction == EGRESS else -1
    ]
    packet = struct.pack(
        "!BBHHHBBH4s4sHHIIBBHHH",
        0x45,
        0,
        40,
        0,
        0,
        64,
        6,
        0,
        socket.inet_aton(source),
        socket.inet_aton(destination),
        source_port,
        destination_port,
        sequence + (not flags & SYN),
        peer_sequence + 1,
        0x50,
        flags,
        65535,
        0,
        0,
    )
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(2)
        probe_socket.sendto(
            struct.pack("!QBB", 1, direction, 2) + b"vm" + bytes.fromhex("0200000000010200000000020800") + packet,
            (get_address(host), CLIENT_PORT),
        )
        return probe_socket.recv(64)[8] == FORWARDED


def list_violations():
    with Cluster(relay_count=2, witness_count=3, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [{"id": "egress", "priority": 1, "direction": "egress", "action": "allow"}])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            block_handoff_link()
        start = read_clock()
        handshake = [(EGRESS, SYN), (INGRESS, SYN | ACK), (EGRESS, ACK), (INGRESS, ACK)]
        require(
            all(is_segment_forwarded("host-0", *segment) for segment in handshake), "the source dropped the handshake"
        )
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        is_connection_open = lambda: (
            is_segment_forwarded("host-1", INGRESS, ACK) and is_segment_forwarded("host-1", EGRESS, ACK)
        )
        print(
            f"the cutover returned 200 after {read_clock() - start:.2f} s; the connection passes: {is_connection_open()}"
        )
        if "--no-takeover" not in sys.argv and not IS_LONG_PARTITION:
            predecessor = cluster.processes["host-0"]
            cluster.start_nodes("host-0", flags=["--take-over"])
            predecessor.wait(20)
        time.sleep(max(0, start + FAULT_SECONDS - read_clock()))
        cluster.block_links([])
        recovery_seconds = wait_until(is_connection_open, 20)
        print("seconds from the end of the fault until the connection passes:", recovery_seconds)
        return ["the connection is lost on the target"] * (recovery_seconds is None)


run_case(list_violations)
