#!/usr/bin/env python3
"""Trigger: a VM is placed on a host that has no probe port, and no port is attached. Needs promtool.
Expected: EpochwallPortNotWorking fires, and names the VM. The rule is evaluated on series built from the agents' real metrics.
Control: it stays silent for a VM that uses the probe port, for a staged target, and for consecutive starts of 4 minutes each.
"""

import json
import subprocess
import tempfile

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY
from driver.rules import build_rule
from driver.waiting import wait_until

RULES = REPOSITORY / "packaging/alerts.yml"
ALERT = 'ALERTS{alertname="EpochwallPortNotWorking", alertstate="firing"}'


class ProductionCluster(Cluster):
    """host-1 has no probe port, like the packaged agent."""

    def build_command(self, node):
        command = super().build_command(node)
        if node == "host-1":
            index = command.index("--probe-address")
            del command[index : index + 2]
        return command


def is_alert_raised_for(expected_vms, phases):
    """Each phase is the metrics of one host and their duration in minutes. Checks that exactly expected_vms are named."""
    names = {name for metrics, _ in phases for name in metrics}
    series = {
        name: [str(metrics.get(name, "stale")) for metrics, count in phases for _ in range(count)] for name in names
    }
    minute_count = sum(count for _, count in phases)
    check = {
        "expr": f"max by (vm) (max_over_time({ALERT}[1h]))",
        "eval_time": f"{minute_count - 1}m",
        "exp_samples": [{"labels": f'{{vm="{vm}"}}', "value": 1} for vm in expected_vms],
    }
    inputs = [{"series": f"epochwall_{name}", "values": " ".join(values)} for name, values in series.items()]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}
    with tempfile.NamedTemporaryFile("w") as test_file:
        json.dump({"rule_files": [str(RULES)], "evaluation_interval": "1m", "tests": [test]}, test_file)
        test_file.flush()
        result = subprocess.run(["promtool", "test", "rules", test_file.name], capture_output=True, text=True)
    if result.returncode != 0 and "got:" not in result.stdout + result.stderr:
        raise RuntimeError(result.stdout + result.stderr)
    return result.returncode == 0


def wait_for_metrics(cluster, host, vm_count, open_gate_count):
    def has_counts():
        metrics = cluster.read_metrics(host)
        return (metrics["agent_vms"], metrics["agent_open_gates"]) == (vm_count, open_gate_count)

    if wait_until(has_counts, 30) is None:
        raise RuntimeError(f"{host} does not have {vm_count} VMs and {open_gate_count} open gates")
    return cluster.read_metrics(host)


def check_alerts():
    with ProductionCluster(
        relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        probe_only = wait_for_metrics(cluster, "host-0", 1, 1)
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        staged = wait_for_metrics(cluster, "host-1", 1, 0)
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        first_start = wait_for_metrics(cluster, "host-1", 1, 1)
        if not IS_CONTROL:
            return ["no alert names the VM"] * (not is_alert_raised_for(["web"], [(staged, 1), (first_start, 7)]))
        cluster.migrate_vm("web", "host-0")
        cluster.create_vm("database", "host-1", [build_rule("service", 1000)])
        second_start = wait_for_metrics(cluster, "host-1", 1, 1)
        scenarios = {
            "a VM that uses the probe port": [(probe_only, 20)],
            "a staged target": [(staged, 20)],
            "consecutive starts": [(first_start, 4), (second_start, 4)],
        }
        return [
            f"the alert fires for {name}" for name, phases in scenarios.items() if not is_alert_raised_for([], phases)
        ]


run_case(check_alerts)
