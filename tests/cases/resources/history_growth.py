#!/usr/bin/env python3
"""One tenant replaces each of argv[1] 200-rule policies (default 2,000; the quota is 10,000) five times, at 190 writes/s.

Every body is under 64 KiB, so none counts against the upload rate. Fails if a relay or a follower grows by 3.5 times
its growth in the first load, which counts as at least 1 MiB."""

import subprocess
import sys

from driver.api import encode_json
from driver.case import run_case
from driver.load import LoadCluster, run_in_background
from driver.rules import generate_rules

POLICY_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 2000
ROUND_COUNT, RATE = 6, 190


def check_case():
    with LoadCluster(host_count=4, relay_count=3) as cluster:
        heavy_token, token = cluster.create_tenant_token("heavy"), cluster.create_tenant("victim", ["host-0"])
        print("control:", *cluster.run_async(cluster.measure_changes("victim", token, 5)))
        follower = next(
            node_id for node_id, node in cluster.nodes.items() if node["role"] == "store" and node_id != cluster.leader
        )
        memory, store_memory = [cluster.get_memory_mib("relay-0")], [cluster.get_memory_mib(follower)]
        for round_index in range(ROUND_COUNT):
            body = encode_json(
                {
                    "rules": generate_rules(
                        200, round_index, "ipv6", "sg-0123456789abcdef0-ingress-from-partner-networks-"
                    )
                }
            )
            build_request = lambda index: ("PUT", f"/v1/policies/heavy.p{index}", body, heavy_token)
            with run_in_background(
                lambda: cluster.run_async(cluster.measure_requests(build_request, RATE, POLICY_COUNT / RATE))[0]
            ):
                (changes,) = cluster.run_async(cluster.measure_changes("victim", token, POLICY_COUNT / RATE))
            memory.append(cluster.get_memory_mib("relay-0"))
            store_memory.append(cluster.get_memory_mib(follower))
            disk_mib = subprocess.getoutput(f"du -sm {cluster.directory}/data/{cluster.leader}").split()[0]
            print(
                f"round {round_index}, {len(body)} bytes: victim {changes}; relay {memory[-1]} MiB, "
                f"leader {cluster.get_memory_mib(cluster.leader)} MiB, disk {disk_mib} MiB",
                flush=True,
            )
        print(cluster.call_api("GET", "/v1/quotas/heavy"))
    is_bounded = lambda series: series[-1] - series[0] < 3.5 * max(series[1] - series[0], 1)
    is_passing = is_bounded(memory) and is_bounded(store_memory)
    return not is_passing, (f"relay MiB by round: {memory}; store MiB by round: {store_memory}")


run_case(check_case)
