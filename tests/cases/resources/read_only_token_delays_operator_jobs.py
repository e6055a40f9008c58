#!/usr/bin/env python3
"""The lists of a read-only token without a tenant queue ahead of an operator's requests.

Trigger: the token sends one list of 1,000 large VMs on each of 900 connections.
Expected (docs/api.md): an operator's list, which is sent after them, overtakes most of them.
Got: it waits for nearly all. --control: the token has a tenant.
"""

import os
import select
import socket
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require

CONNECTION_COUNT = 900


def list_violations():
    # Few job threads keep the queue long on any machine.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    with Cluster(
        store_count=1, relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        addresses = [f"10.0.0.{index}" for index in range(1, 17)]
        vms = [{"id": f"vm-{index}", "tenant": "acme", "policies": [], "addresses": addresses} for index in range(1000)]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        flags = ["--tenant", "acme"] * IS_CONTROL
        token = cluster.run_client("token", "create", "collector", "--role", "read-only", *flags).stdout.strip()
        address, connections = get_address("store-0"), []
        for _ in range(CONNECTION_COUNT):
            connection = cluster.tls_context.wrap_socket(
                socket.create_connection((address, CLIENT_PORT)), server_hostname=address
            )
            # The response also consumes the session tickets, after which the socket is readable only for the list.
            connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: store\r\n\r\n")
            require(connection.recv(4096).endswith(b"ok\n"), "the node is not healthy")
            connections.append(connection)
        poller = select.poll()
        for connection in connections:
            request = f"GET /v1/vms?limit=1000 HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\n\r\n"
            connection.sendall(request.encode())
            poller.register(connection, select.POLLIN)
        time.sleep(0.2)
        first_count, start = len(poller.poll(0)), time.monotonic()
        cluster.call_api("GET", "/v1/vms?limit=1")
        pending_counts = [CONNECTION_COUNT - count for count in (first_count, len(poller.poll(0)))]
        print(
            f"the operator waited {time.monotonic() - start:.2f} s; unanswered lists before and after: {pending_counts}"
        )
        require(
            pending_counts[0] > 100, f"only {pending_counts[0]} lists were unanswered before the operator's request"
        )
        has_waited = pending_counts[1] < pending_counts[0] / 2
        return ["the operator's list waited for those of the read-only token"] * has_waited


run_case(list_violations)
