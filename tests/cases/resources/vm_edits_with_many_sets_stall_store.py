"""One tenant's edits of one VM, within its default quota, delay every other tenant's changes by seconds (docs/architecture.md, Progress).

Trigger: no fault. A tenant's VM has 16 policies that each name the same 4,000 address sets. With its own token, the tenant
    reorders those policies up to 150 times a second (its quota is 200), on 128 connections. With --control the rules have
    addresses in place of the sets.
Expected: the rule changes of another tenant, whose VM is on another host, take under 2 s.
Got: each edit takes about 30 ms to apply on every store node, and is not charged for that. The other tenant's changes wait
    behind those entries for about 5 s.
"""

import collections
import concurrent.futures
import random
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock
from driver.workloads import create_set_policies, measure_slowest_change

SENDER_COUNT, WRITES_PER_SECOND, LOAD_SECONDS = 128, 150, 12


def find_violation():
    with (
        Cluster(relay_count=2, host_count=2, witness_count=3, has_runtime_directories=True) as cluster,
        concurrent.futures.ThreadPoolExecutor(SENDER_COUNT) as executor,
    ):
        cluster.create_vm("other", "host-1", [build_rule("r", 80)])
        policies = create_set_policies(cluster, 16, 4000, names_sets=not IS_CONTROL)
        cluster.call_api("PUT", "/v1/vms/busy", {"tenant": "busy", "policies": policies})
        cluster.call_api("POST", "/v1/vms/busy/place", {"host": "host-0"})
        token, leader, start = (
            cluster.create_token("busy", "tenant", "busy"),
            cluster.get_status()["leader"],
            read_clock(),
        )

        def send_edits(sender):
            statuses = []
            while (
                max(read_clock(), due := start + (len(statuses) * SENDER_COUNT + sender) / WRITES_PER_SECOND)
                < start + LOAD_SECONDS
            ):
                time.sleep(max(0, due - read_clock()))
                statuses.append(
                    cluster.send_request(
                        "PATCH",
                        "/v1/vms/busy?wait=false",
                        {"policies": random.sample(policies, 16)},
                        leader,
                        token=token,
                    )[0]
                )
            return statuses

        edits = executor.map(send_edits, range(SENDER_COUNT))
        duration = measure_slowest_change(cluster, "other", start + LOAD_SECONDS, leader)
        print(
            "writes by status:",
            dict(collections.Counter(sum(edits, []))),
            f"\nthe other tenant's slowest change took {duration:.2f} s",
        )
        if duration > 2:
            return [f"another tenant's change on another host took {duration:.2f} s"]
    return []


run_case(find_violation)
