#!/usr/bin/env python3
"""Trigger: step 5 of the upgrade from 0.1. 150,000 changes, about 8 minutes of 300 changes/s, wait for a host that is not yet upgraded.
Expected: a slow host "delays no unrelated change" (D11).
Got: on the otherwise idle cluster, a change of an upgraded host takes 4 to 7 times as long, in proportion to the backlog.
Control: the same writes after that host's upgrade.
"""

import asyncio
import json
import statistics
import time

from fault_driver import CLIENT_PORT, build_rule, get_address
from operator_driver import run_script
from upgrade_driver import UpgradeCluster

WRITER_COUNT, WRITES_PER_WRITER = 50, 3_000
SLOWDOWN_LIMIT = 3


async def write_policy(cluster, policy):
    reader, writer = await asyncio.open_connection(get_address("store-0"), CLIENT_PORT, ssl=cluster.tls_context)
    for index in range(WRITES_PER_WRITER):
        body = json.dumps({"rules": [build_rule("rule", 1 + index)]})
        writer.write(
            f"PUT /v1/policies/{policy}?wait=false HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {cluster.token}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        header = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(header.lower().split(b"content-length: ")[1].split(b"\r")[0]))
    writer.close()


async def write_policies(cluster, policies):
    await asyncio.gather(*(write_policy(cluster, policy) for policy in policies))


def measure_median_ms(cluster):
    durations = []
    for index in range(100):
        start = time.monotonic()
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [build_rule("service", 1 + index)]})
        durations.append(1000 * (time.monotonic() - start))
        time.sleep(0.02)
    return statistics.median(durations)


def check_latency(is_control):
    with UpgradeCluster(host_count=2, lease_ms=5000) as cluster:
        cluster.create_vm("web", "host-0", [])
        policies = [f"other.policy-{index}" for index in range(WRITER_COUNT)]
        cluster.call_api(
            "POST",
            "/v1/bulk",
            {
                "policies": [{"id": policy, "rules": []} for policy in policies],
                "vms": [
                    {"id": f"vm-{index}", "tenant": "other", "policies": [policy], "host": "host-1"}
                    for index, policy in enumerate(policies)
                ],
            },
        )
        cluster.upgrade_stores()
        for host in cluster.hosts if is_control else ["host-0"]:
            cluster.reload_agent(host)
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        before_ms = measure_median_ms(cluster)
        asyncio.run(write_policies(cluster, policies))
        time.sleep(3)
        after_ms, waiting_count = measure_median_ms(cluster), cluster.get_status()["waiting_change_count"]
        print(
            f"median of an unrelated change: {before_ms:.1f} ms, and {after_ms:.1f} ms with {waiting_count} waiting changes"
        )
        return [f"an unrelated change takes {after_ms / before_ms:.0f} times as long"] * (
            after_ms > SLOWDOWN_LIMIT * before_ms
        )


run_script(check_latency)
