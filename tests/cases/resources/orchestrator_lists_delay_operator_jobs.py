#!/usr/bin/env python3
"""The lists of an orchestrator token queue ahead of an operator's large rule change.

Trigger: as in read_only_token_delays_operator_jobs, with an orchestrator token. The operator then adds 500 deny rules.
Expected (docs/api.md): the change overtakes most of the lists.
Got: it waits for all of them. --control: the token is read-only.
"""

import os
import select
import socket
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

CONNECTION_COUNT = 900


def list_violations():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    with Cluster(
        store_count=1, relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        addresses = [f"10.0.0.{index}" for index in range(1, 17)]
        vms = [{"id": f"vm-{index}", "tenant": "acme", "policies": [], "addresses": addresses} for index in range(1000)]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        role = "read-only" if IS_CONTROL else "orchestrator"
        token = cluster.run_client("token", "create", "collector", "--role", role).stdout.strip()
        address, connections, poller = get_address("store-0"), [], select.poll()
        for _ in range(CONNECTION_COUNT):
            connection = cluster.tls_context.wrap_socket(
                socket.create_connection((address, CLIENT_PORT)), server_hostname=address
            )
            connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: store\r\n\r\n")
            require(connection.recv(4096).endswith(b"ok\n"), "the node is not healthy")
            connections.append(connection)
        for connection in connections:
            request = f"GET /v1/vms?limit=1000 HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\n\r\n"
            connection.sendall(request.encode())
            poller.register(connection, select.POLLIN)
        time.sleep(0.2)
        rules = [build_rule(f"deny-{index}", index + 1, "deny") for index in range(500)]
        first_count, start = CONNECTION_COUNT - len(poller.poll(0)), time.monotonic()
        require(first_count > 100, f"only {first_count} lists were unanswered before the operator's request")
        cluster.call_api("PUT", "/v1/policies/block-list", {"rules": rules})
        last_count = CONNECTION_COUNT - len(poller.poll(0))
        print(
            f"the operator waited {time.monotonic() - start:.2f} s; unanswered lists: {first_count}, then {last_count}"
        )
        return ["the operator's change waited for the orchestrator's lists"] * (last_count < first_count / 4)


run_case(list_violations)
