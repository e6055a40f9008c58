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

from driver.addresses import CLIENT_PORT, VM_ADDRESS, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.probes import VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule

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
    with Cluster(relay_count=0, host_count=1, spare_store_count=0, node_flags=role_flags) as cluster:
        rules = [build_rule("dns", 53), build_rule("ssh", 22, protocol="tcp"), EGRESS_RULE]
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


run_case(list_violations)
