#!/usr/bin/env python3
"""Trigger: a host with a running VM is cut off from the cluster, and its agent crashes and is started again.
Expected: the host's metrics count each VM-second without a gate (J18), and an alert for the lost lease fires (J19).
Got: the VM has no traffic, but `agent_vms` and `agent_dropped_vm_seconds_total` stay 0. So the expressions of both critical
alerts, EpochwallHostWithoutLease and EpochwallVmTrafficDropped, are false for the whole outage.
Control: the host is cut off, and its agent keeps running.
"""

import time

from fault_driver import build_rule
from operator_driver import OperatorCluster, run_script


def check_alerts(is_control):
    with OperatorCluster(relay_count=1, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        if not cluster.is_forwarded("host-0", "web", 1000):
            raise RuntimeError("host-0 does not forward before the fault")
        cluster.isolate_nodes("host-0")
        if not is_control:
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
        is_alert_firing = last["agent_lease_valid"] == 0 and last["agent_vms"] > 0 or increase > 1
        return ["the VM has had no traffic for 20 s, and neither host alert is true"] * (not is_alert_firing)


run_script(check_alerts)
