#!/usr/bin/env python3
"""argv[1] tenants (default 4) each read their own 100,000-rule policy in a loop, one request at a time.

Another tenant replaces a 200-rule policy (over 16 KiB) five times a second, and runs `policy apply` with one changed rule.
Fails if either takes over 100 ms at the median."""

import itertools
import subprocess
import sys
import time

from driver.api import encode_json
from driver.case import run_case
from driver.environment import get_binary
from driver.load import Latencies, LoadCluster, run_in_background
from driver.rules import build_rule, generate_rules

TENANT_COUNT, DURATION = int(sys.argv[1]) if len(sys.argv) > 1 else 4, 8


def read_policies(cluster, tokens):
    deadline = time.monotonic() + 2 * DURATION + 2

    async def read_policy(tenant, token):
        read_count = 0
        while time.monotonic() < deadline:
            read_count += (await cluster.send_async("GET", f"/v1/policies/{tenant}.large", None, token))[0] == 200
        return read_count

    return cluster.run_async(*itertools.starmap(read_policy, tokens.items()))


def measure_victim(cluster, token, label):
    rules, path = generate_rules(199, 1), cluster.directory / "rules.json"
    commands, deadline = Latencies(), time.monotonic() + DURATION
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(1)):
        path.write_bytes(encode_json([*rules, build_rule("changing", index, "allow-stateless", protocol="tcp")]))
        start_time = time.monotonic()
        result = subprocess.run(
            [get_binary(), "policy", "apply", "victim.main", path, "--dir", cluster.directory, "--token", token],
            capture_output=True,
        )
        commands.record_sample(start_time, result.returncode)
        time.sleep(0.1)
    build_request = lambda index: (
        "PUT",
        "/v1/policies/victim.main",
        {"rules": [*rules, build_rule("changing", 1 + index, "allow-stateless", protocol="tcp")]},
        token,
    )
    (writes,) = cluster.run_async(cluster.measure_requests(build_request, 5, DURATION))
    print(f"{label}\n  policy apply: {commands}\n  PUT: {writes}", flush=True)
    return round(commands.get_percentile(50)), round(writes.get_percentile(50))


def check_case():
    with LoadCluster(host_count=4, relay_count=3) as cluster:
        token = cluster.create_tenant("victim", ["host-0"])
        tokens = {f"heavy{index}": cluster.create_tenant_token(f"heavy{index}") for index in range(TENANT_COUNT)}
        body = encode_json({"rules": generate_rules(100_000, 1, "ipv6")})
        for tenant in tokens:
            cluster.call_api("PUT", f"/v1/policies/{tenant}.large", body)
        control = measure_victim(cluster, token, "control")
        with run_in_background(lambda: read_policies(cluster, tokens), "reads by tenant"):
            stressed = measure_victim(cluster, token, "stressed")
    is_passing = max(stressed) <= 100
    return not is_passing, (f"median ms of (policy apply, PUT): {stressed}, control {control}")


run_case(check_case)
