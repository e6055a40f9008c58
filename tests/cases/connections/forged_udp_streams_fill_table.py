#!/usr/bin/env python3
"""Forged UDP requests to a service that answers fill the connection table with entries that cannot be evicted.

Trigger: a request arrives from each forged endpoint of a batch, and the guest answers it. The same requests arrive again 3 s
later. The batches have more endpoints than --max-connections, and the sender needs none of the answers. The table is reduced
to MAX_CONNECTIONS entries, so that the case is short; the frames pass through the agent's probe port.
Expected (docs/packets.md, Full table): a flood displaces its own entries.
Got: each entry counts as a stream. After the flood has ended, new permitted connections are dropped as table_full.
--control: the second requests of each batch come from other endpoints.
"""

import socket
import time

from fault_driver import CLIENT_PORT, get_address
from known_driver import IS_CONTROL, Cluster, require, run_check
from packet_driver import (
    EGRESS,
    EGRESS_RULE,
    INGRESS,
    VERDICT_NAMES,
    VM_ADDRESS,
    build_rule,
    build_tcp_frame,
    build_udp_frame,
)

MAX_CONNECTIONS, BATCH_COUNT = 4096, 4
CLIENT_PORTS = range(10000, 12048)


def get_verdict(frame, direction):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(10)
        probe_socket.sendto(bytes(8) + bytes([direction, 3]) + b"dns" + frame, (get_address("host-0"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def send_requests(client, ports):
    for port in ports:
        if get_verdict(build_udp_frame(client, VM_ADDRESS, port, 53), INGRESS) == "forwarded":
            get_verdict(build_udp_frame(VM_ADDRESS, client, 53, port), EGRESS)


def open_connections(client_port):
    return {
        "inbound": get_verdict(build_tcp_frame("203.0.113.9", VM_ADDRESS, client_port, 22), INGRESS),
        "outbound": get_verdict(build_tcp_frame(VM_ADDRESS, "203.0.113.9", client_port, 443), EGRESS),
    }


def list_violations():
    role_flags = {"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    with Cluster(has_witnesses=False, role_flags=role_flags, relay_count=0, host_count=1) as cluster:
        rules = [build_rule("dns", 53, "allow", protocol="udp"), build_rule("ssh", 22, "allow"), EGRESS_RULE]
        cluster.create_vm("dns", "host-0", rules)
        require(set(open_connections(40000).values()) == {"forwarded"}, "a connection was dropped before the flood")
        for batch_index in range(BATCH_COUNT):
            send_requests(f"198.18.{batch_index}.1", CLIENT_PORTS)
            time.sleep(3)
            # The newest entries come first, before the repeats of evicted ones can displace them.
            send_requests(f"198.18.{batch_index}.{2 if IS_CONTROL else 1}", reversed(CLIENT_PORTS))
        time.sleep(3)
        verdicts = open_connections(40001)
        require(set(verdicts.values()) <= {"forwarded", "table_full"}, f"unexpected verdicts: {verdicts}")
        return [
            f"3 s after the flood, a permitted {direction} connection is dropped as {verdict}"
            for direction, verdict in verdicts.items()
            if verdict != "forwarded"
        ]


run_check(list_violations)
