#!/usr/bin/env python3
"""An orchestrator token replaces any address set through `POST /v1/bulk`.

Trigger: an orchestrator sends a bulk load with `address_sets` and without `policies`.
Expected: 403, as for `PUT /v1/address-sets/{id}` (docs/api.md: "orchestrator: only VMs", "cannot read or change rules").
Got: 200 `enforced`. The fleet's block list is empty, a tenant's allow list is 0.0.0.0/0, and hosts forward both sources.
The control sends the same contents with `PUT /v1/address-sets/{id}`.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.probes import is_forwarded_from
from driver.rules import build_rule

BLOCKED_SOURCE, UNLISTED_SOURCE = "198.51.100.1", "203.0.113.9"


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.call_api("PUT", "/v1/address-sets/blocked", {"addresses": ["198.51.100.0/24"]})
        cluster.call_api("PUT", "/v1/address-sets/acme.office", {"addresses": ["192.0.2.0/24"]})
        block_rule = {"id": "block", "priority": 1, "direction": "ingress", "action": "deny", "source_set": "blocked"}
        cluster.call_api("PUT", "/v1/policies/block-list", {"rules": [block_rule]})
        cluster.call_api("PUT", "/v1/fleet-policies", {"policies": ["block-list"]})
        cluster.create_vm(
            "web", "host-0", [build_rule("public", 443), {**build_rule("ssh", 22), "source_set": "acme.office"}]
        )
        send_probes = lambda: [
            is_forwarded_from("host-0", "web", source, "10.0.0.5", port)
            for source, port in [(BLOCKED_SOURCE, 443), (UNLISTED_SOURCE, 22)]
        ]
        require(send_probes() == [False, False], "a probe is forwarded before the trigger")

        token = cluster.create_token("scheduler", "orchestrator")
        sets = [{"id": "blocked", "addresses": []}, {"id": "acme.office", "addresses": ["0.0.0.0/0"]}]
        if IS_CONTROL:
            statuses = [
                cluster.send_request(
                    "PUT", f"/v1/address-sets/{item['id']}", {"addresses": item["addresses"]}, token=token
                )[0]
                for item in sets
            ]
        else:
            statuses = [cluster.send_request("POST", "/v1/bulk", {"address_sets": sets}, token=token)[0]]
        verdicts = send_probes()
        contents = [cluster.call_api("GET", f"/v1/address-sets/{item['id']}")["addresses"] for item in sets]
        has_bug = any(verdicts) or contents != [["198.51.100.0/24"], ["192.0.2.0/24"]]
        return has_bug, f"statuses {statuses}; sets now {contents}; blocked and unlisted source forwarded: {verdicts}"


run_case(check_promise)
