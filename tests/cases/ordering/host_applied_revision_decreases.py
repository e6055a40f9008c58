#!/usr/bin/env python3
"""The `applied_revision` of a healthy host goes backwards whenever a change is on its way to that host.

Trigger: no fault. Changes alternate between a VM on host-1 and a VM on host-0, while one client polls
GET /v1/hosts/host-0 on the leader.
Expected: within one session, the revision that a host is reported to have applied never decreases (P4: a host
"never reports a version going backwards").
Got: the leader reports the log's revision for a current host, and the revision of the host's last effect otherwise.
--control changes only the VM on host-1.
"""

import concurrent.futures
import itertools

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule

ROUND_COUNT = 300
OTHER_CHANGE_COUNT = 3


def poll_applied_revision():
    with (
        Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        for vm, host in [("near", "host-0"), ("far", "host-1")]:
            cluster.create_vm(vm, host, [ALLOW_RULE])
        leader, ports = cluster.get_status()["leader"], itertools.count(2000)

        def write_changes():
            for vm in (["far"] * OTHER_CHANGE_COUNT + ["far" if IS_CONTROL else "near"]) * ROUND_COUNT:
                cluster.call_api(
                    "PUT", f"/v1/policies/acme.{vm}", {"rules": [build_rule("allow", next(ports))]}, leader
                )

        writer, samples = executor.submit(write_changes), []
        while not writer.done():
            host = cluster.call_api("GET", "/v1/hosts/host-0", store=leader)
            samples.append((host["session"], host["applied_revision"]))
        writer.result()
        decreases = [
            (old[1], new[1])
            for old, new in zip(samples, samples[1:], strict=False)
            if new[0] == old[0] and new[1] < old[1]
        ]
        return bool(
            decreases
        ), f"applied_revision decreased in {len(decreases)} of {len(samples)} sequential reads: {decreases[:3]}"


run_case(poll_applied_revision)
