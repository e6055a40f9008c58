#!/usr/bin/env python3
"""A read-only token without a tenant makes store nodes hold any number of 64 MiB `GET` bodies, until they abort.

Trigger: each store node's data segment is limited to 1 GiB (RLIMIT_DATA). A log collector's token (docs/audit.md) opens up to 24
connections to each node, and sends on each a `GET /v1/identity` with all but the last byte of a 64 MiB body.
Expected (docs/api.md, docs/security.md, Progress): the nodes refuse or discard the bodies, and an operator's write succeeds.
Got: each node's resident memory grows by 64 MiB for each connection, all three abort, and the write fails.
--control: the read-only token has a tenant.
"""

import contextlib
import resource
import socket
import sys
import time
from pathlib import Path

from driver.addresses import CLIENT_PORT, get_address
from driver.case import run_case
from driver.cluster import Cluster

MEMORY_LIMIT_BYTES = 1 << 30
BODY_BYTES = 64 << 20
CONNECTION_COUNT = 24


def read_resident_mebibytes(process):
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * resource.getpagesize() >> 20


def send_unfinished_requests(cluster, store, token):
    """Returns the greatest resident memory of `store` in MiB."""
    process, peak_mebibytes, body = cluster.processes[store], 0, bytes(BODY_BYTES - 1)
    header = f"GET /v1/identity HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\nContent-Length: {BODY_BYTES}\r\n\r\n"
    with contextlib.ExitStack() as connections:
        for _ in range(CONNECTION_COUNT):
            with contextlib.suppress(OSError):
                tcp_socket = socket.create_connection((get_address(store), CLIENT_PORT), timeout=1)
                connection = connections.enter_context(
                    cluster.tls_context.wrap_socket(tcp_socket, server_hostname=get_address(store))
                )
                connection.sendall(header.encode())
                connection.sendall(body)
            if process.poll() is not None:
                break
            peak_mebibytes = max(peak_mebibytes, read_resident_mebibytes(process))
    return peak_mebibytes


def list_violations():
    with Cluster(store_count=3, relay_count=0, host_count=1) as cluster:
        tenant_flags = ["--tenant", "acme"] if "--control" in sys.argv else []
        token = cluster.run_client("token", "create", "collector", "--role", "read-only", *tenant_flags).stdout.strip()
        time.sleep(0.5)
        for store in cluster.stores:
            resource.prlimit(
                cluster.processes[store].pid, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES)
            )
            print(f"{store}: peak resident memory {send_unfinished_requests(cluster, store, token)} MiB")
        time.sleep(1)
        violations = []
        for store in cluster.stores:
            if (exit_code := cluster.processes[store].poll()) is not None:
                print(
                    f"{store}:",
                    *[
                        line
                        for line in (cluster.directory / f"{store}.log").read_text().splitlines()
                        if "allocation" in line
                    ],
                )
                violations.append(f"{store} exited with {exit_code}")
        status, _ = cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=5000", {"rules": []})
        return violations + [f"an operator's write returned status {status}"] * (status != 200)


run_case(list_violations)
