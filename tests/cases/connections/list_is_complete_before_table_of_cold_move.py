#!/usr/bin/env python3
"""A list of connections says that it is complete while the VM's former host can still deliver entries.

Trigger: the two hosts cannot reach each other, and the VM is placed on the second one.
Expected (docs/api.md): the list and a preview are incomplete until the link has returned.
Got: both are complete at once.
"""

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until


def list_violations():
    with Cluster(relay_count=0, host_count=2, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])

        def get_completeness():
            preview = cluster.call_api("POST", "/v1/policies/acme.vm/preview", {"remove": [ALLOW_RULE["id"]]})
            return [cluster.call_api("GET", "/v1/vms/vm/connections")["is_complete"], preview["is_complete"]]

        answers = [get_completeness()]
        cluster.block_both_directions(["host-0"], ["host-1"])
        epoch = cluster.call_api("GET", "/v1/vms/vm")["epoch"]
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})
        answers.append(get_completeness())
        cluster.block_links([])
        wait_until(lambda: all(get_completeness()), 60)
        answers.append(get_completeness())
        expected = [[True, True], [False, False], [True, True]]
        return [f"is_complete was {answers}, expected {expected}"] * (answers != expected)


run_case(list_violations)
