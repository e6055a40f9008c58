#!/usr/bin/env python3
"""One tenant patches a few large policies, each on one VM of a host, within default quotas, so that host keeps building indexes.

Meanwhile, on that host: `neighbor` changes one rule; `switcher` attaches a second one-rule policy once; `mover` migrates in.
With RESTART_AGENT=1, that host's agent is also killed and restarted once in each phase.
Usage: neighbor_build_starvation.py [RULE_KIND POLICY_COUNT RULE_COUNT PATCH_SIZE PATCHES_PER_SECOND [TENANT]]
Fails if another tenant's permitted packet is dropped, or if the migration takes over 1 s."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from driver.api import encode_json
from driver.case import run_case
from driver.load import LoadCluster, run_in_background
from driver.rules import BASE_RULE, build_rule, generate_rules

DURATION = 15
arguments = sys.argv[1:] or ["ranges", 3, 100_000, 300, 45]
KIND, (POLICY_COUNT, RULE_COUNT, PATCH_SIZE, RATE) = arguments[0], map(int, arguments[1:5])
TENANT = arguments[5] if len(arguments) > 5 else "heavy"


def build_patch(part):
    first_index = part * PATCH_SIZE % (RULE_COUNT - PATCH_SIZE)
    rules = [
        dict(rule, id=f"r{first_index + index}")
        for index, rule in enumerate(generate_rules(PATCH_SIZE, 100 + part, KIND))
    ]
    return encode_json({"remove": [rule["id"] for rule in rules], "add": rules})


async def time_request(cluster, *request):
    await asyncio.sleep(2)
    start_time = time.monotonic()
    status, reply = await cluster.send_async(*request)
    return status, round((time.monotonic() - start_time) * 1000)


async def restart_agent(cluster):
    if os.environ.get("RESTART_AGENT"):
        await asyncio.sleep(1)
        node = cluster.nodes["host-0"]
        os.kill(node["pid"], signal.SIGKILL)
        await asyncio.sleep(0.05)
        node["pid"] = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid


def measure_victims(cluster, tokens, label, index):
    policies = ["switcher.main", f"switcher.extra{index}"]
    cluster.call_api(
        "PUT", f"/v1/policies/{policies[1]}", {"rules": [build_rule("ssh", 22, "allow-stateless", protocol="tcp")]}
    )
    _, neighbor, remote, attachment, staging, *verdicts = cluster.run_async(
        restart_agent(cluster),
        *(cluster.measure_changes(tenant, tokens[tenant], DURATION - 1) for tenant in ("neighbor", "remote")),
        time_request(
            cluster, "PUT", "/v1/vms/switcher-0", {"tenant": "switcher", "policies": policies}, tokens["switcher"]
        ),
        time_request(cluster, "POST", f"/v1/vms/mover{index}-0/migration", {"target": "host-0"}),
        *(cluster.measure_traffic("host-0", vm, DURATION) for vm in ("switcher-0", "neighbor-0", f"{TENANT}-0")),
    )
    print(
        f"{label}\n  neighbor: {neighbor}\n  remote: {remote}\n  attachment (status, ms): {attachment}\n"
        f"  staging (status, ms): {staging}\n  traffic of switcher, neighbor, {TENANT}: {verdicts}",
        flush=True,
    )
    return (
        sum(sum(counts.values()) - counts.get("forwarded", 0) for counts in verdicts[:2]),
        staging[1],
        neighbor.get_percentile(99),
    )


def check_case():
    with LoadCluster(host_count=4, relay_count=3) as cluster:
        hosts = {
            TENANT: "host-0",
            "neighbor": "host-0",
            "switcher": "host-0",
            "remote": "host-1",
            "mover0": "host-2",
            "mover1": "host-2",
        }
        tokens = {tenant: cluster.create_tenant(tenant, [host]) for tenant, host in hosts.items()}
        policies = [f"{TENANT}.p{index}" for index in range(POLICY_COUNT)]
        body = encode_json({"rules": [BASE_RULE, *generate_rules(RULE_COUNT - 1, 1, KIND)]})
        for policy in policies:
            cluster.call_api("PUT", f"/v1/policies/{policy}", body)
        for index, policy in enumerate(policies):
            cluster.create_vms(TENANT, {f"{TENANT}-{index}": "host-0"}, [policy])
        time.sleep(2)
        patches = [build_patch(part) for part in range(RATE * DURATION // POLICY_COUNT + 1)]
        print(f"{RATE} patches/s of {len(patches[0])} bytes")
        control = measure_victims(cluster, tokens, "control", 0)

        def build_request(index):
            return (
                "PATCH",
                f"/v1/policies/{policies[index % POLICY_COUNT]}",
                patches[index // POLICY_COUNT],
                tokens[TENANT],
            )

        with run_in_background(lambda: cluster.run_async(cluster.measure_requests(build_request, RATE, DURATION))[0]):
            stressed = measure_victims(cluster, tokens, "stressed", 1)
    is_passing = stressed[0] == 0 and stressed[1] < 1000
    return not is_passing, (
        f"dropped packets of other tenants {stressed[0]} (control {control[0]}); staging {stressed[1]} ms ({control[1]}); "
        f"neighbor p99 {stressed[2]:.0f} ms ({control[2]:.0f})"
    )


run_case(check_case)
