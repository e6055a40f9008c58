#!/usr/bin/env python3
"""Connections that the VM closed, and whose clients never answered the FIN, do not block new connections."""

import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import ACK, EGRESS, FIN, build_handshake, build_tcp_frame
from driver.rules import build_rule
from driver.waiting import poll_condition

MAX_CONNECTIONS, TIMEOUT_S = 1000, 130


def check_case():
    with DevCluster(f"--agent-argument=--max-connections={MAX_CONNECTIONS}") as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443, protocol="tcp")])
        for port in range(10000, 10000 + MAX_CONNECTIONS):
            server_fin = build_tcp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, 443, port, FIN | ACK, 5001, 1001)
            cluster.get_verdicts(
                "host-0", "web", [*build_handshake(EXTERNAL_ADDRESS, VM_ADDRESS, port, 443), (server_fin, EGRESS)]
            )
        start, new_syn = time.monotonic(), build_tcp_frame("203.0.113.9", VM_ADDRESS, 40000, 443)
        is_accepted = poll_condition(lambda: cluster.is_frame_forwarded("host-0", "web", new_syn), TIMEOUT_S)
        figure = f"new connection {cluster.get_verdict('host-0', 'web', new_syn)} {time.monotonic() - start:.0f} s after the last FIN"
    failures = [] if is_accepted else ["half-closed entries fill the table"]
    return bool(failures), "; ".join([*failures, figure])


run_case(check_case)
