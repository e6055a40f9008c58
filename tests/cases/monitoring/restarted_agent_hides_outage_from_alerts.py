#!/usr/bin/env python3
"""Trigger: a host with a running VM is cut off from the cluster, and its agent crashes and is started again.
Expected: the host's metrics count each VM-second without a gate (docs/metrics.md), and an alert for the lost lease fires (packaging/alerts.yml).
Got: the VM has no traffic, but `agent_vms` and `agent_dropped_vm_seconds_total` stay 0. So the expressions of both critical
alerts, EpochwallHostWithoutLease and EpochwallVmTrafficDropped, are false for the whole outage.
Control: the host is cut off, and its agent keeps running.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY
from driver.rules import build_rule


def evaluate_alert(name, metrics):
    """Evaluates an expression of comparisons, `and` and `or`, which mean the same in Python for the metrics of one node."""
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    expression = re.search(rf"alert: {name}\n.*?expr: (.*?)\n", rules, re.DOTALL)[1]
    return eval(re.sub(r"epochwall_(\w+)", lambda match: str(metrics.get(match[1], "float('nan')")), expression))


def check_alerts():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        if not cluster.is_forwarded("host-0", "web", 1000):
            raise RuntimeError("host-0 does not forward before the fault")
        if evaluate_alert("EpochwallHostWithoutLease", cluster.read_metrics("host-0")):
            raise RuntimeError("the alert is true before the fault")
        cluster.isolate_nodes("host-0")
        if not IS_CONTROL:
            cluster.stop_nodes("host-0")
            cluster.start_nodes("host-0")
        time.sleep(4)
        first = cluster.read_metrics("host-0")
        time.sleep(16)
        last = cluster.read_metrics("host-0")
        if cluster.is_forwarded("host-0", "web", 1000):
            raise RuntimeError("host-0 forwards without a lease")
        increase = last["agent_dropped_vm_seconds_total"] - first["agent_dropped_vm_seconds_total"]
        print(
            f"agent_lease_valid={last['agent_lease_valid']} agent_vms={last['agent_vms']} "
            f"increase of agent_dropped_vm_seconds_total in 16 s: {increase:.1f}"
        )
        is_alert_firing = evaluate_alert("EpochwallHostWithoutLease", last) or increase > 1
        return ["the VM has had no traffic for 20 s, and neither host alert is true"] * (not is_alert_firing)


run_case(check_alerts)
