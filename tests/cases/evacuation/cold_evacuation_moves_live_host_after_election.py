#!/usr/bin/env python3
"""Trigger: `host evacuate HOST --cold` names a healthy host with a running VM, while the leader has just crashed.
Expected (docs/cli.md): the refusal "host is live, and its VMs would lose their network", as at any other time.
Got: exit code 0. The gate moves to another host, and the running VM has no network.
Control: the same command without a leader change.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

ATTEMPT_COUNT = 25


def check_evacuation():
    with Cluster(relay_count=2, host_count=4, witness_count=3, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for attempt in range(ATTEMPT_COUNT):
            leader = cluster.get_status()["leader"]
            if not IS_CONTROL:
                cluster.stop_nodes(leader)
            result = cluster.run_cli("host", "evacuate", "host-0", "--cold")
            print(f"attempt {attempt}: exit code {result.returncode} {result.stdout.strip()} {result.stderr.strip()}")
            if not IS_CONTROL:
                cluster.start_nodes(leader)
                cluster.wait_until_ready()
            actual_host = cluster.call_api("GET", "/v1/vms/web")["host"]
            if actual_host != "host-0":
                return [
                    f"attempt {attempt} exited with {result.returncode} and placed the running VM on {actual_host}; "
                    f"host-0 forwards: {cluster.is_forwarded('host-0', 'web', 1000)}"
                ]
        return []


run_case(check_evacuation)
