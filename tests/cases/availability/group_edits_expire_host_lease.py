#!/usr/bin/env python3
"""One tenant's edits of a VM's policy list, within the default quotas, make another host drop every tenant's traffic.

Trigger: the tenant `busy` has 200 VMs on host-0, each with 16 policies of its own, and each policy has 16 rules that name the
same 16 groups (3,200 policies and 51,200 rules; the quota is 10,000 and 2,000,000). For 40 s it attaches those 16 empty group
policies to one VM on host-1 and detaches them again, from 16 connections with `?wait=false`. There is no fault.
Expected (P6 in docs/promises.md; docs/architecture.md, A rule change: a large policy delays no unrelated change): the VM of the
tenant `neighbor` on host-0 keeps forwarding. The store may refuse or slow the edits.
Got: for each edit, the agent replaces each group once for each policy that names it, on its event thread. No quota counts that
work. The agent falls behind, and drops the neighbor's traffic with `lease_expired` for 14 to 45 s.
--control: only the policies of one VM name the groups.
Options: --vms N, --rate N, --seconds N.
"""

import argparse
import time

from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, TrafficMonitor
from driver.overload import CpuMeter, send_paced_requests
from driver.rules import build_rule

LIST_LENGTH = 16
GROUPS = [f"busy.g{index}" for index in range(LIST_LENGTH)]
RECOVERY_SECONDS = 15


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in [("--vms", 200), ("--rate", 180), ("--seconds", 40)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def create_busy_vms(cluster, options):
    naming_rules = [build_rule(f"r{index}", 1 + index, source_group=group) for index, group in enumerate(GROUPS)]
    plain_rules = [build_rule(f"r{index}", 1 + index) for index in range(LIST_LENGTH)]
    policies, vms = [{"id": group, "rules": []} for group in GROUPS], []
    for index in range(options.vms):
        policy_ids = [f"busy.p{index}-{position}" for position in range(LIST_LENGTH)]
        rules = plain_rules if options.control and index else naming_rules
        policies += [{"id": policy_id, "rules": rules} for policy_id in policy_ids]
        vms.append({"id": f"busy-{index}", "tenant": "busy", "policies": policy_ids, "host": "host-0"})
    vms.append({"id": "member", "tenant": "busy", "policies": [], "addresses": ["10.0.0.1"], "host": "host-1"})
    cluster.call_api("POST", "/v1/bulk", {"policies": policies, "vms": []})
    cluster.call_api("POST", "/v1/bulk", {"policies": [], "vms": vms})
    for index in (0, options.vms - 1):
        cluster.wait_for_gate("host-0", f"busy-{index}", timeout_s=90)


def check_case():
    options = parse_options()
    with LoadCluster() as cluster:
        cluster.create_tenant("neighbor", ["host-0"])
        token = cluster.create_tenant_token("busy")
        create_busy_vms(cluster, options)
        time.sleep(5)
        require(
            cluster.send_syn("host-0", "neighbor-0") == "forwarded", "the neighbor does not forward before the edits"
        )

        def build_request(index):
            return "PATCH", "/v1/vms/member?wait=false", {"policies": [] if index % 2 else GROUPS}, token

        with TrafficMonitor(cluster, [("host-0", "neighbor-0")]) as monitor:
            meter = CpuMeter(cluster, [*cluster.stores, "host-0"])
            (statuses,) = cluster.run_async(
                send_paced_requests(cluster, build_request, options.rate, options.seconds, 16)
            )
            print(f"the statuses of the edits: {statuses}; cores: {meter.get_cores()}", flush=True)
            time.sleep(RECOVERY_SECONDS)
        require("202" in statuses, "no edit was accepted")
        print(f"dropped VM-seconds of host-0: {cluster.get_host('host-0').get('dropped_vm_seconds_by_cause')}")
        return monitor.get_longest_outage() > 0, f"another tenant's permitted traffic was {monitor}"


run_case(check_case)
