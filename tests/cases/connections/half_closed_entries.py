#!/usr/bin/env python3
"""Connections that the VM closed, and whose clients never answered the FIN, do not block new connections."""

from packet_driver import *

MAX_CONNECTIONS, TIMEOUT_S = 1000, 130

with start_configured_cluster(f"--agent-argument=--max-connections={MAX_CONNECTIONS}") as cluster:
    cluster.create_vm("web", "host-0", [build_rule("https", 443, "allow")])
    for port in range(10000, 10000 + MAX_CONNECTIONS):
        server_fin = build_tcp_frame(VM_ADDRESS, PEER_ADDRESS, 443, port, FIN | ACK, 5001, 1001)
        get_verdicts(
            cluster, "host-0", "web", [*build_handshake(PEER_ADDRESS, VM_ADDRESS, port, 443), (server_fin, EGRESS)]
        )
    start, new_syn = time.monotonic(), build_tcp_frame("203.0.113.9", VM_ADDRESS, 40000, 443)
    is_accepted = wait_until(lambda: cluster.is_forwarded("host-0", "web", new_syn), TIMEOUT_S)
    figure = f"new connection {get_verdict(cluster, 'host-0', 'web', new_syn)} {time.monotonic() - start:.0f} s after the last FIN"
report_result([] if is_accepted else ["half-closed entries fill the table"], figure)
