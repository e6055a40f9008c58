"""The `applied_revision` of a healthy host goes backwards whenever it fetches or indexes a policy.

Trigger: no fault. A VM on host-1 changes, and then a VM on host-0 gets a policy that host-0 lacks, while one client
    polls GET /v1/hosts/host-0 on the leader. With --transfers, host-0 gets plain edits, and the leadership moves.
Expected: within one session, the revision that a host is reported to have applied never decreases.
Got: while the host's report has a lagging range, the leader answers with the revision of the host's previous effect.
Control: the VM on host-0 gets plain edits of its policy, under one leader.
"""

import concurrent.futures
import itertools
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule

ROUND_COUNT = 100
has_transfers = "--transfers" in sys.argv


def poll_applied_revision():
    with (
        Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        for vm, host in [("near", "host-0"), ("far", "host-1")]:
            cluster.create_vm(vm, host, [ALLOW_RULE])
        ports = itertools.count(2000)
        for index in range(2):
            rules = [build_rule(f"r{port}", port, priority=index) for port in range(1, 1000)]
            cluster.call_api("PUT", f"/v1/policies/acme.other-{index}", {"rules": rules})

        def edit_policy(vm):
            cluster.call_api("PUT", f"/v1/policies/acme.{vm}", {"rules": [build_rule("allow", next(ports))]})

        def write_changes():
            for index in range(ROUND_COUNT):
                for _ in range(3):
                    edit_policy("far")
                if IS_CONTROL or has_transfers:
                    edit_policy("near")
                else:
                    cluster.call_api("PATCH", "/v1/vms/near", {"policies": [f"acme.other-{index % 2}"]})
                if has_transfers and not IS_CONTROL:
                    cluster.send_request("PUT", "/v1/cluster/leader", {"leader": cluster.stores[index % 3]})

        writer, samples = executor.submit(write_changes), []
        while not writer.done():
            host = cluster.call_api("GET", "/v1/hosts/host-0")
            if host["applied_revision"] is not None:
                samples.append((host["session"], host["applied_revision"]))
        writer.result()
        pairs = itertools.pairwise(samples)
        decreases = [(old[1], new[1]) for old, new in pairs if new[0] == old[0] and new[1] < old[1]]
        summary = f"applied_revision decreased in {len(decreases)} of {len(samples)} sequential reads: {decreases[:3]}"
        return bool(decreases), summary


run_case(poll_applied_revision)
