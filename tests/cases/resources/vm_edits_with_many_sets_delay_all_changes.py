"""One tenant's VM edits, within the default quotas, delay the changes of a tenant on another host.

Trigger: the tenant `busy` has one VM on host-1, whose policy names 4,000 one-address sets. With its own token it attaches and
detaches an empty policy with `?wait=false`, at most 160 times a second from 16 connections, for 20 s. The default quota is 200
writes a second. There is no fault.
Expected ("a slow host, a large policy or another VM's index build delays no unrelated change"): the one-rule changes of the
tenant `acme` on host-0 take milliseconds. The script accepts a median of 50 ms. The store may refuse or slow the edits.
Got: a median of 200 to 500 ms, and up to 2.7 s. For each edit, the store lists and signs all 4,000 dependencies again.
--control: the 4,000 rules name one set.
Options: --sets N.
"""

import argparse
import collections
import statistics
import threading
import time

from driver.case import run_case
from driver.rule_cluster import RuleCluster
from driver.rules import build_rule

EDIT_SECONDS, CONNECTION_COUNT, EDITS_PER_SECOND = 20, 16, 160
RULES_PER_POLICY = 4000
MAX_MEDIAN_SECONDS = 0.05


def measure_latencies(cluster, options):
    cluster.create_vm("neighbor", "host-0", [build_rule("open", 1000)])
    token = cluster.run_client("token", "create", "busy", "--tenant", "busy").stdout.strip()
    set_count = 1 if options.control else options.sets
    rules = [
        {
            "id": f"r{index}",
            "priority": 10,
            "direction": "ingress",
            "action": "allow",
            "protocol": "tcp",
            "destination_ports": str(1 + index),
            "source_set": f"busy.s{index % set_count}",
        }
        for index in range(options.sets)
    ]
    policies = [
        {"id": f"busy.p{start}", "rules": rules[start : start + RULES_PER_POLICY]}
        for start in range(0, len(rules), RULES_PER_POLICY)
    ]
    policy_ids = [policy["id"] for policy in policies]
    cluster.call_api(
        "POST",
        "/v1/bulk",
        {
            "address_sets": [
                {"id": f"busy.s{index}", "addresses": [f"11.{index >> 8}.{index & 255}.1"]}
                for index in range(set_count)
            ],
            "policies": policies + [{"id": f"busy.empty{index}", "rules": []} for index in range(2 * CONNECTION_COUNT)],
        },
    )
    cluster.call_api("PUT", "/v1/vms/busy-0", {"tenant": "busy", "policies": policy_ids})
    cluster.call_api("POST", "/v1/vms/busy-0/place?timeout_ms=38000", {"host": "host-1"})
    statuses, start = collections.Counter(), time.monotonic()

    def edit_vm(connection_index):
        edit_count = 0
        while time.monotonic() - start < EDIT_SECONDS:
            time.sleep(
                max(0, start + (edit_count * CONNECTION_COUNT + connection_index) / EDITS_PER_SECOND - time.monotonic())
            )
            patch = {"policies": [*policy_ids, f"busy.empty{2 * connection_index + edit_count % 2}"]}
            statuses[cluster.send_request("PATCH", "/v1/vms/busy-0?wait=false", patch, token=token)[0]] += 1
            edit_count += 1

    editors = [threading.Thread(target=edit_vm, args=[index], daemon=True) for index in range(CONNECTION_COUNT)]
    for editor in editors:
        editor.start()
    latencies = []
    while time.monotonic() - start < EDIT_SECONDS:
        time.sleep(0.2)
        request_start = time.monotonic()
        cluster.call_api("PATCH", "/v1/policies/acme.neighbor", {"add": [build_rule(f"r{len(latencies)}", 2000)]})
        latencies.append(time.monotonic() - request_start)
    for editor in editors:
        editor.join()
    print(f"the statuses of the busy tenant's edits: {dict(statuses)}")
    if not statuses[202]:
        raise RuntimeError("no edit was accepted")
    return latencies


def check_case():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--sets", type=int, default=4000)
    options = parser.parse_args()
    with RuleCluster(host_count=2) as cluster:
        latencies = measure_latencies(cluster, options)
    median = statistics.median(latencies)
    is_bug = median > MAX_MEDIAN_SECONDS
    return is_bug, (
        f"{len(latencies)} changes of another tenant on another host took "
        f"{median * 1000:.0f} ms at the median, and at most {max(latencies) * 1000:.0f} ms"
    )


run_case(check_case)
