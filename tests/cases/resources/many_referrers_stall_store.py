#!/usr/bin/env python3
"""One tenant's edits of groups that many of its policies name, within the default quotas, delay every other write by seconds.

Trigger: the tenant `busy` has 9,000 policies that are attached to no VM. Each has 16 rules that name the same 16 groups (144,000
rules; the quota is 10,000 policies and 2,000,000 rules). For 20 s it attaches those 16 empty group policies to its one VM on host-1
and detaches them again, from 64 connections with `?wait=false`, at most 180 times a second. There is no fault.
Expected (docs/api.md, Overload: "a caller below its fair share does not wait behind busier ones"; docs/architecture.md, A rule
change): the one-rule changes of the tenant `neighbor` on host-0 take milliseconds. The script accepts a median of 50 ms. The store
may refuse or slow the edits.
Got: a median of seconds, and no edit is refused. For each changed group, every store node visits all policies that name it, under
the state's lock. No quota counts that work.
--control: only one of the policies names the groups.
Options: --policies N, --rate N, --concurrency N.
"""

import argparse

from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, run_in_background
from driver.overload import CpuMeter, send_paced_requests
from driver.rules import build_rule

LOAD_SECONDS = 20
MAX_MEDIAN_MS = 50
BULK_POLICY_COUNT = 1000
GROUPS = [f"busy.g{index}" for index in range(16)]


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in [("--policies", 9000), ("--rate", 180), ("--concurrency", 64)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def create_referrers(cluster, options):
    cluster.call_api("POST", "/v1/bulk", {"policies": [{"id": group, "rules": []} for group in GROUPS], "vms": []})
    naming_rules = [build_rule(f"r{index}", 1 + index, source_group=group) for index, group in enumerate(GROUPS)]
    plain_rules = [build_rule(f"r{index}", 1 + index) for index in range(len(GROUPS))]
    policies = [
        {"id": f"busy.p{index}", "rules": plain_rules if options.control and index else naming_rules}
        for index in range(options.policies)
    ]
    for start in range(0, len(policies), BULK_POLICY_COUNT):
        cluster.call_api("POST", "/v1/bulk", {"policies": policies[start : start + BULK_POLICY_COUNT], "vms": []})


def check_case():
    options = parse_options()
    with LoadCluster() as cluster:
        neighbor_token = cluster.create_tenant("neighbor", ["host-0"])
        busy_token = cluster.create_tenant_token("busy")
        create_referrers(cluster, options)
        vm = {"id": "member", "tenant": "busy", "policies": [], "addresses": ["10.0.0.1"], "host": "host-1"}
        cluster.call_api("POST", "/v1/bulk", {"policies": [], "vms": [vm]})

        def build_request(index):
            return "PATCH", "/v1/vms/member?wait=false", {"policies": [] if index % 2 else GROUPS}, busy_token

        def send_edits():
            edits = send_paced_requests(cluster, build_request, options.rate, LOAD_SECONDS, options.concurrency)
            return cluster.run_async(edits)[0]

        meter, start_revision = CpuMeter(cluster, cluster.stores), cluster.get_status()["revision"]
        with run_in_background(send_edits, "the statuses of the busy tenant's edits"):
            (latencies,) = cluster.run_async(cluster.measure_changes("neighbor", neighbor_token, LOAD_SECONDS, 10))
        print(f"cores: {meter.get_cores()}")
        require(cluster.get_status()["revision"] > start_revision, "no write was committed")
        has_bug = latencies.get_percentile(50) > MAX_MEDIAN_MS or set(latencies.statuses) != {200}
        return has_bug, f"another tenant's one-rule changes on another host: {latencies}"


run_case(check_case)
