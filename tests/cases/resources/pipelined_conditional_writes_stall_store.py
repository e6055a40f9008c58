#!/usr/bin/env python3
"""A tenant's conditional writes escape their charge if they arrive before the attachment that makes them expensive, and stall the store.

Trigger: within its default quotas, a tenant pipelines one attachment of 16 policies that name 8,192 groups each, and 180 writes of that
VM with a stale `If-Match`. They name the attachment in `Epochwall-After`.
Expected (docs/architecture.md, docs/api.md): the tenant gets 429, and another tenant's revocation takes milliseconds.
Got: each write is charged for the VM's references at its arrival, which are none. Every replica then computes the VM's version for
each of them under its lock, and answers nobody meanwhile.
--control: the attachment has returned before the same writes are sent.
"""

import collections
import http.client
import json
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock
from driver.workloads import create_large_policies

WRITE_COUNT, LATENCY_LIMIT_SECONDS = 180, 2


def check_promise():
    with DefaultThreadsCluster(relay_count=0, host_count=1) as cluster:
        leader = cluster.get_status()["leader"]
        cluster.create_vm("victim", "host-0", [build_rule("https", 443)])
        cluster.call_api("PUT", "/v1/vms/writer", {"tenant": "globex", "policies": []})
        token = cluster.create_token("globex", "tenant", "globex")
        policies = create_large_policies(cluster, token, has_references=True)
        connections = [
            http.client.HTTPSConnection(get_address(leader), CLIENT_PORT, context=cluster.tls_context, timeout=90)
            for _ in range(WRITE_COUNT + 1)
        ]
        for connection in connections:
            connection.connect()
        # Restores the burst of the write rate.
        time.sleep(1.5)

        def send_patch(connection, policies, headers):
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **headers}
            connection.request("PATCH", "/v1/vms/writer", json.dumps({"policies": policies}).encode(), headers)

        def send_attachment():
            send_patch(connections[0], policies, {"Idempotency-Key": "attachment"})
            require(connections[0].getresponse().status == 200, "the attachment was refused")

        def send_conditional_writes(connections):
            for connection in connections:
                send_patch(connection, [], {"If-Match": '"1"', "Epochwall-After": "attachment"})

        if IS_CONTROL:
            send_attachment()
            send_conditional_writes(connections[1:])
        else:
            # The attachment is paced behind the first writes, which the leader holds for it.
            send_conditional_writes(connections[1:40])
            send_patch(connections[0], policies, {"Idempotency-Key": "attachment"})
            send_conditional_writes(connections[40:])
        time.sleep(0.7)
        start = read_clock()
        status, _ = cluster.send_request("PATCH", "/v1/policies/acme.victim", {"remove": ["https"]}, leader)
        duration = read_clock() - start
        statuses = collections.Counter(connection.getresponse().status for connection in connections[1:])
        return duration > LATENCY_LIMIT_SECONDS, (
            f"the other tenant's revocation returned {status} after {duration:.2f} s; the writes returned {dict(statuses)}"
        )


run_case(check_promise)
