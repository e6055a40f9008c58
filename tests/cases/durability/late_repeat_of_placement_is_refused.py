#!/usr/bin/env python3
"""The repeat of a placement that was answered with 200 says that its epoch was revoked before its host was ready.

Trigger: a VM is placed with an idempotency key, and migrates. The placement is then repeated with that key.
Expected (docs/api.md): 200, as for the first attempt.
--control: the VM does not migrate.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_repeat():
    with Cluster(store_count=1, relay_count=0, host_count=2) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [build_rule("service", 1000)]})
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": ["acme.web"]})

        def place_vm():
            headers = {"Idempotency-Key": "placement"}
            return cluster.send_request("POST", "/v1/vms/web/place", {"host": "host-0"}, headers=headers)

        if place_vm()[0] != 200:
            raise RuntimeError("the first placement failed")
        if not IS_CONTROL:
            cluster.run_client("vm", "migrate", "web", "--to", "host-1")
        status, reply = place_vm()
        return status != 200, f"the repeat got {status}: {reply}"


run_case(check_repeat)
