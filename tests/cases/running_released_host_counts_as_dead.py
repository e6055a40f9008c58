#!/usr/bin/env python3
"""Trigger: step 5 of the upgrade from 0.1. host-0 is upgraded; host-1 and host-2 still run release 0.1, and hold leases.
Expected: `host evacuate --cold` refuses a running host without `--firewall-only` (E19), and `host remove` is 409 while the agent runs (J8).
Got: both are accepted. The VM keeps running on host-1, and loses its network when that host is upgraded.
Control: the same commands after every host is upgraded.
"""

import time

from fault_driver import build_rule
from operator_driver import run_script
from upgrade_driver import UpgradeCluster, require_condition


def check_guards(is_control):
    with UpgradeCluster(host_count=3) as cluster:
        cluster.create_vm("web", "host-1", [build_rule("service", 1000)])
        cluster.upgrade_stores()
        upgraded_hosts = cluster.hosts if is_control else ["host-0"]
        for host in upgraded_hosts:
            cluster.reload_agent(host)
        require_condition(
            lambda: cluster.get_status()["live_host_count"] >= len(upgraded_hosts), "the upgraded hosts are live"
        )
        if not cluster.is_forwarded("host-1", "web", 1000):
            raise RuntimeError("host-1 does not forward")
        print(cluster.run_cli("host", "list").stdout, end="")
        evacuation = cluster.run_cli("host", "evacuate", "host-1", "--cold", "--timeout-ms", "1000")
        removal = cluster.run_cli("host", "remove", "host-2")
        print(evacuation.stdout + evacuation.stderr + removal.stdout + removal.stderr, end="")
        cluster.reload_agent("host-1")
        time.sleep(1)
        violations = ["`host remove` removed a running host"] * (removal.returncode == 0)
        return violations + ["`host evacuate --cold` took the gate from a running host"] * (
            not cluster.is_forwarded("host-1", "web", 1000)
        )


run_script(check_guards)
