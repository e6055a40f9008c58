#!/usr/bin/env python3
"""One tenant requests its 100,000-rule policy on argv[1] connections (default 300), and reads each response slowly.

Stops early if the leader exceeds 8 GiB. Fails if the leader grows by more than 1 GiB."""

import socket
import ssl
import sys
import time

from driver.case import run_case
from driver.load import LoadCluster, run_in_background
from driver.rules import generate_rules

CONNECTION_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 300
DURATION, MEMORY_LIMIT_MIB, READ_BYTES_PER_SECOND = 45, 8192, 64 << 10


def hold_responses(cluster, token):
    connections, deadline, read_time, closed_count = [], time.monotonic() + DURATION, 0, 0
    while time.monotonic() < deadline and cluster.get_memory_mib(cluster.leader) < MEMORY_LIMIT_MIB:
        if len(connections) + closed_count < CONNECTION_COUNT:
            connection = cluster.tls_context.wrap_socket(
                socket.create_connection(cluster.address), server_hostname=cluster.address[0]
            )
            connection.sendall(
                f"GET /v1/policies/heavy.main HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
            connection.setblocking(False)
            connections.append(connection)
        time.sleep(0.05)
        if time.monotonic() > read_time:
            read_time = time.monotonic() + 1
            for connection in list(connections):
                try:
                    for _ in range(READ_BYTES_PER_SECOND >> 14):
                        connection.recv(1 << 14)
                except ssl.SSLWantReadError:
                    pass
                except OSError:
                    connections.remove(connection)
                    closed_count += 1
    return f"{len(connections)} connections open, {closed_count} closed by the store; leader {cluster.get_memory_mib(cluster.leader)} MiB"


def check_case():
    with LoadCluster(host_count=4, relay_count=3) as cluster:
        heavy_token, token = cluster.create_tenant_token("heavy"), cluster.create_tenant("victim", ["host-0"])
        cluster.call_api(
            "PUT", "/v1/policies/heavy.main", {"rules": generate_rules(100_000, 1, "ipv6")}, token=heavy_token
        )
        print(
            "response bytes:",
            len(cluster.send_bytes("GET", "/v1/policies/heavy.main", timeout=60, token=heavy_token)[1]),
        )
        print("control:", *cluster.run_async(cluster.measure_changes("victim", token, 5)))
        before_mib = cluster.get_memory_mib(cluster.leader)
        with run_in_background(lambda: hold_responses(cluster, heavy_token)):
            print("stressed:", *cluster.run_async(cluster.measure_changes("victim", token, DURATION)))
        peak_mib = cluster.get_memory_mib(cluster.leader, "VmHWM")
    is_passing = peak_mib - before_mib < 1024
    return not is_passing, (f"leader memory {before_mib} -> {peak_mib} MiB with {CONNECTION_COUNT} slow readers")


run_case(check_case)
