"""One tenant's VM edits, within its default quota, make a healthy host drop another tenant's traffic (P6, docs/leases.md, docs/architecture.md).

Trigger: no fault. A host has 20 VMs whose one policy names 2,000 address sets. Their tenant, with its own token, attaches and
    detaches an empty policy on a further small VM of that host, 150 times a second (its quota is 200). With --control the
    rules have addresses in place of the sets.
Expected: another tenant's VM on that host is forwarded throughout, and its rule changes take under 2 s.
Got: the agent recomputes every VM's dependencies for each edit, falls behind, loses its lease and is put on probation. Most
    of the other tenant's permitted packets are dropped, and its changes take seconds.
"""

import collections
import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock
from driver.workloads import create_set_policies, measure_slowest_change

VM_COUNT, SET_COUNT, WRITES_PER_SECOND, LOAD_SECONDS = 20, 2000, 150, 25


def find_violation():
    with (
        Cluster(relay_count=2, host_count=1, witness_count=3, has_runtime_directories=True) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        cluster.create_vm("other", "host-0", [build_rule("r", 80)])
        policies = create_set_policies(cluster, 1, SET_COUNT, names_sets=not IS_CONTROL)
        cluster.call_api("PUT", "/v1/policies/busy.empty", {"rules": []})
        for vm in ["small", *(f"vm{index}" for index in range(VM_COUNT))]:
            cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "busy", "policies": [] if vm == "small" else policies})
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
        token, leader, start = (
            cluster.create_token("busy", "tenant", "busy"),
            cluster.get_status()["leader"],
            read_clock(),
        )

        def send_edits():
            statuses = []
            while read_clock() < start + LOAD_SECONDS:
                time.sleep(max(0, start + len(statuses) / WRITES_PER_SECOND - read_clock()))
                body = {"policies": ["busy.empty"] * (len(statuses) % 2)}
                statuses.append(cluster.send_request("PATCH", "/v1/vms/small?wait=false", body, leader, token=token)[0])
            return dict(collections.Counter(statuses))

        edits, changes = (
            executor.submit(send_edits),
            executor.submit(measure_slowest_change, cluster, "other", start + LOAD_SECONDS, leader),
        )
        verdicts = []
        while not (edits.done() and changes.done()):
            verdicts.append(cluster.send_probe("host-0", "other", 80)[0])
            time.sleep(0.05)
        host, dropped_count = (
            cluster.call_api("GET", "/v1/hosts/host-0"),
            sum(verdict in (1, 2) for verdict in verdicts),
        )
        summary = f"{dropped_count} of {len(verdicts)} permitted packets of the other tenant were dropped, and its slowest change took {changes.result():.2f} s"
        print(
            "writes by status:",
            edits.result(),
            "probation:",
            host["is_on_probation"],
            host["dropped_vm_seconds_by_cause"],
            f"\n{summary}",
        )
        if dropped_count or changes.result() > 2:
            return [summary]
    return []


run_case(find_violation)
