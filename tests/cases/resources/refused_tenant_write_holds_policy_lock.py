#!/usr/bin/env python3
"""A tenant's write that ends in 403 holds the lock of an operator's policy while it waits in the tenant's job queue.

Trigger: `acme.quarantine` is in a VM's `operator_policies`. Within its limits, the tenant sends 350 lists of its 10,000 VMs, and
then a rollback of that policy, which it may not write. The operator adds one deny rule to the policy.
Expected (docs/api.md, docs/architecture.md): the operator's change takes milliseconds.
Got: it waits until all of the tenant's lists have run.
--control: the tenant sends the same lists, and no rollback.
"""

import socket
import threading
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock

VM_COUNT, LIST_COUNT, POLICY = 10_000, 350, "/v1/policies/acme.quarantine"


def check_promise():
    with DefaultThreadsCluster(store_count=1, relay_count=0, host_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("https", 443)])
        version = cluster.call_api("PUT", POLICY, {"rules": []})["revision"]
        cluster.call_api("PATCH", "/v1/vms/vm", {"operator_policies": ["acme.quarantine"]})
        addresses = [f"10.0.0.{index}" for index in range(1, 17)]
        vms = [
            {"id": f"vm-{index}", "tenant": "acme", "policies": [], "addresses": addresses} for index in range(VM_COUNT)
        ]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        token, address, statuses = cluster.create_token("acme", "tenant", "acme"), get_address("store-0"), []
        connections = [
            cluster.tls_context.wrap_socket(socket.create_connection((address, CLIENT_PORT)), server_hostname=address)
            for _ in range(LIST_COUNT)
        ]
        for connection in connections:
            request = f"GET /v1/vms?limit={VM_COUNT} HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token}\r\n\r\n"
            connection.sendall(request.encode())
        time.sleep(0.2)

        def roll_back_policy():
            statuses.append(cluster.send_request("POST", f"{POLICY}/rollback", {"version": version}, token=token)[0])

        thread = threading.Thread(target=None if IS_CONTROL else roll_back_policy)
        thread.start()
        time.sleep(0.2)
        start = read_clock()
        status, _ = cluster.send_request("PATCH", POLICY, {"add": [build_rule("block", 443, "deny")]})
        duration = read_clock() - start
        thread.join()
        require(200 not in statuses, "the tenant's rollback was accepted")
        return (
            duration > 1,
            f"the operator's patch returned {status} after {duration:.2f} s; the tenant's rollback: {statuses}",
        )


run_case(check_promise)
