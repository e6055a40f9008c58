#!/usr/bin/env python3
"""Measures a tenant's one-rule changes while another tenant, within default quotas, edits large policies on its host.

`remote` is a third tenant on another host. It shares the log, the relays and the CPUs, but no agent.
Usage: neighbor_large_policy.py [CASE ...]. Fails if the neighbor's p99 exceeds 50 ms and three times the controls'."""

import os
import sys
import time

from driver.api import encode_json
from driver.case import run_case
from driver.load import LoadCluster, run_in_background
from driver.rules import generate_rules

DURATION = 12
CASES = sys.argv[1:] or ["replace-20000", "replace-100000", "patch-1", "patch-300", "attach"]


def build_stressor(cluster, token, case):
    """Returns (build_request, requests per second)."""
    name, _, size = case.partition("-")
    kind = os.environ.get("RULE_KIND", "blocklist")
    if name == "replace":
        bodies = [encode_json({"rules": generate_rules(int(size), seed, kind)}) for seed in (1, 2)]
        rate = min(1, (4 << 20) / len(bodies[0]))
        return lambda index: ("PUT", "/v1/policies/heavy.main", bodies[index % 2], token), rate
    if name == "patch":
        cluster.call_api("PUT", "/v1/policies/heavy.main", {"rules": generate_rules(100_000, 3, kind)})
        bodies = [
            encode_json(
                {
                    "remove": [f"r{index}" for index in range(part * int(size), (part + 1) * int(size))],
                    "add": [
                        dict(rule, id=f"r{part * int(size) + index}")
                        for index, rule in enumerate(generate_rules(int(size), 100 + part, kind))
                    ],
                }
            )
            for part in range(300)
        ]
        return lambda index: ("PATCH", "/v1/policies/heavy.main", bodies[index % 300], token), 20
    policies = [f"heavy.p{index}" for index in range(16)]
    body = encode_json({"rules": generate_rules(100_000, 4, kind)})
    for policy in policies:
        cluster.call_api("PUT", f"/v1/policies/{policy}", body)
    return lambda index: (
        "PUT",
        "/v1/vms/heavy-0",
        {"tenant": "heavy", "policies": [] if index % 2 else policies},
        token,
    ), 1


def measure_victims(cluster, tokens, label):
    neighbor, remote, migrations, verdicts = cluster.run_async(
        *(cluster.measure_changes(tenant, tokens[tenant], DURATION) for tenant in ("neighbor", "remote")),
        cluster.measure_migrations("mover-0", ["host-2", "host-0"], DURATION),
        cluster.measure_traffic("host-0", "neighbor-0", DURATION),
    )
    print(
        f"{label}\n  neighbor: {neighbor}\n  remote: {remote}\n  migrations: {migrations}\n  traffic: {verdicts}",
        flush=True,
    )
    return neighbor.get_percentile(99), remote.get_percentile(99)


def check_case():
    with LoadCluster(host_count=4, relay_count=3) as cluster:
        hosts = {"heavy": "host-0", "neighbor": "host-0", "remote": "host-1", "mover": "host-2"}
        tokens = {tenant: cluster.create_tenant(tenant, [host]) for tenant, host in hosts.items()}
        control_p99, _ = measure_victims(cluster, tokens, "control")
        results = {}
        for case in CASES:
            build_request, rate = build_stressor(cluster, tokens["heavy"], case)
            time.sleep(1)
            with run_in_background(
                lambda: cluster.run_async(cluster.measure_requests(build_request, rate, DURATION))[0]
            ):
                results[case] = measure_victims(cluster, tokens, case)
    is_passing = all(neighbor <= max(50, 3 * control_p99, 3 * remote) for neighbor, remote in results.values())
    return not is_passing, (
        f"neighbor p99, ms: control {control_p99:.0f}, "
        + ", ".join(f"{case} {p99:.0f}" for case, (p99, _) in results.items())
    )


run_case(check_case)
