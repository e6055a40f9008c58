#!/usr/bin/env python3
"""While large policies fan out, a relay fetches no other policy: unrelated changes stall, and gates stay closed (Progress, docs/architecture.md, docs/operations.md).

Trigger: three tenants each replace a policy of 11.5 MB (11,000 rules with descriptions) that is on 200 hosts, at the same
time. Meanwhile, on three other hosts and for other tenants, one-rule policies are attached, VMs are placed, and an agent
is restarted with SIGTERM. There is no fault.
Expected: each of those takes well under a second.
Got: they wait until the large policies have reached nearly all hosts. The restarted host drops its VM's traffic meanwhile.
Control: the same three replacements run one after another, so that the bodies which wait stay under 32 MiB.
"""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from driver.api import encode_json
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.load import OUTAGE_RETRIES, LoadCluster
from driver.rules import BASE_RULE, build_rule
from driver.waiting import wait_until

WIDE_HOST_COUNT, TENANTS, LATENCY_LIMIT_SECONDS = 200, ["wide-0", "wide-1", "wide-2"], 3


def measure_attachments(cluster, token, replacements):
    """Returns the longest time for attaching a new one-rule policy to a running VM."""
    longest_seconds = 0
    for index in itertools.takewhile(lambda _: not all(future.done() for future in replacements), itertools.count()):
        cluster.call_api(
            "PUT",
            f"/v1/policies/small.extra-{index}",
            {"rules": [build_rule("extra", 2000 + index, "allow-stateless", protocol="tcp")]},
            token=token,
        )
        status, seconds, reply = cluster.time_request(
            "PATCH", "/v1/vms/small-0", {"policies": ["small.main", f"small.extra-{index}"]}, token
        )
        require(status in (200, 504), f"the attachment returned {status}: {reply}")
        longest_seconds = max(longest_seconds, seconds)
        time.sleep(0.2)
    return longest_seconds


def measure_placements(cluster, host, replacements):
    """Returns the longest time for placing a VM with a new one-rule policy."""
    longest_seconds = 0
    for index in itertools.takewhile(lambda _: not all(future.done() for future in replacements), itertools.count()):
        cluster.call_api("PUT", f"/v1/policies/small.new-{index}", {"rules": [BASE_RULE]})
        cluster.call_api("PUT", f"/v1/vms/new-{index}", {"tenant": "small", "policies": [f"small.new-{index}"]})
        status, seconds, reply = cluster.time_request("POST", f"/v1/vms/new-{index}/place", {"host": host})
        require(status in (200, 504), f"the placement returned {status}: {reply}")
        longest_seconds = max(longest_seconds, seconds)
        time.sleep(0.2)
    return longest_seconds


def measure_restarts(cluster, host, replacements):
    """Returns the longest time from a graceful stop of the agent until it forwards again."""
    longest_seconds = 0
    for index in itertools.takewhile(lambda _: not all(future.done() for future in replacements), itertools.count()):
        cluster.call_api(
            "PUT",
            "/v1/policies/restarted.main",
            {"rules": [BASE_RULE, build_rule("extra", 2000 + index, "allow-stateless", protocol="tcp")]},
        )
        start_time = time.monotonic()
        cluster.stop_nodes(host, signal_number=signal.SIGTERM, timeout=60)
        cluster.start_nodes(host)
        wait_until(lambda: cluster.send_syn(host, "restarted-0", timeout=0.05) == "forwarded", 60)
        longest_seconds = max(longest_seconds, round(time.monotonic() - start_time, 3))
        time.sleep(1)
    return longest_seconds


def check_promise():
    rules = [
        build_rule(f"rule-{index}", 1024 + index, "allow-stateless", protocol="tcp", description="x" * 1024)
        for index in range(11_000)
    ]
    body = encode_json({"rules": [BASE_RULE, *rules]})
    with LoadCluster(host_count=WIDE_HOST_COUNT + 3, retry_policy=OUTAGE_RETRIES) as cluster:
        hosts = cluster.list_nodes("agent")
        tokens = [cluster.create_tenant(tenant, hosts[3:]) for tenant in TENANTS]
        small_token = cluster.create_tenant("small", hosts[:1])
        cluster.create_tenant("restarted", hosts[2:3])
        time.sleep(4)
        with ThreadPoolExecutor(1 if IS_CONTROL else 3) as writer, ThreadPoolExecutor(3) as executor:
            replacements = [
                writer.submit(
                    cluster.time_request, "PUT", f"/v1/policies/{tenant}.main?timeout_ms=60000", body, token, 70
                )
                for tenant, token in zip(TENANTS, tokens, strict=False)
            ]
            attachments = executor.submit(measure_attachments, cluster, small_token, replacements)
            placements = executor.submit(measure_placements, cluster, hosts[1], replacements)
            restarts = executor.submit(measure_restarts, cluster, hosts[2], replacements)
            seconds = [future.result() for future in (attachments, placements, restarts)]
        print("large replacements (status, seconds):", [future.result()[:2] for future in replacements])
        return max(
            seconds
        ) > LATENCY_LIMIT_SECONDS, "slowest attachment {} s, placement {} s, restart without traffic {} s".format(
            *seconds
        )


run_case(check_promise)
