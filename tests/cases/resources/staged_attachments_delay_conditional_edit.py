#!/usr/bin/env python3
"""Conditional attachments to the VMs of a paused host delay the tenant's conditional edit of a VM on a healthy host.

Trigger: host-0 is paused. Within its default quotas, a tenant attaches a policy of 2,048 rules to each of its 80 VMs there, with
`If-Match`. It then detaches a policy from a VM on host-1, with `If-Match` and `timeout_ms=1000`.
Expected (docs/leases.md, docs/architecture.md): the detachment is enforced within milliseconds.
Got: 429, and the revoked port stays open. --control: the attachments have no `If-Match`.
"""

import collections
import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock

VM_COUNT = 80


def check_promise():
    with Cluster(relay_count=1, host_count=2, witness_count=3, settle_seconds=1) as cluster:
        leader, token = cluster.get_status()["leader"], cluster.create_token("acme", "tenant", "acme")
        cluster.create_vm("victim", "host-1", [build_rule("service", 1000)])
        rules = [build_rule(f"rule-{index}", index + 1) for index in range(2048)]
        for index in range(VM_COUNT):
            cluster.call_api("PUT", f"/v1/policies/acme.vm-{index}", {"rules": rules})
        vms = [{"id": f"vm-{index}", "tenant": "acme", "policies": [], "host": "host-0"} for index in range(VM_COUNT)]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        versions = {vm: item["version"] for vm, item in cluster.list_vms().items()}
        time.sleep(1)

        def patch_vm(vm, policies, is_conditional, query=""):
            headers = {"If-Match": f'"{versions[vm]}"'} if is_conditional else {}
            start, body = read_clock(), {"policies": policies}
            status, reply = cluster.send_request("PATCH", f"/v1/vms/{vm}{query}", body, leader, headers, token=token)
            return status, round(read_clock() - start, 3), reply.get("detail")

        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        with concurrent.futures.ThreadPoolExecutor(VM_COUNT) as executor:
            futures = [executor.submit(patch_vm, vm["id"], [f"acme.{vm['id']}"], not IS_CONTROL) for vm in vms]
            time.sleep(0.6)
            result = patch_vm("victim", [], True, "?timeout_ms=1000")
            is_open = cluster.is_forwarded("host-1", "victim", 1000)
            statuses = collections.Counter(future.result()[0] for future in futures)
        require(set(statuses) == {200}, f"the attachments returned {statuses}")
        return result[0] != 200 or result[1] > 0.5, f"the detachment returned {result}; port open: {is_open}"


run_case(check_promise)
