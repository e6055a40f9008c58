#!/usr/bin/env python3
"""Trigger: a packaged cluster of release 0.1 is upgraded by docs/operations.md. After step 6 and one more reload, an agent
crashes, and is started with the arguments of the new unit, which adds `--runtime-directory`.
Expected: "An agent crashes ... Tracked connections survive" (E17).
Got: every tracked connection is lost. A reload keeps the arguments of 0.1's unit, so the tables are in the default directory.
Control: `systemctl restart`, with the new unit's arguments, precedes the crash.
"""

import os
import signal
import time

from fault_driver import EGRESS, FORWARDED, INGRESS, build_rule
from operator_driver import run_script
from upgrade_driver import UpgradeCluster, require_condition

SERVICE_PORT, REMOTE_PORTS = 1000, range(20_000, 20_020)
# ExecStart of packaging/systemd/epochwall-agent.service has this option, and that of release 0.1 lacks it.
UNIT_FLAGS = ["--runtime-directory", "/dev/shm/run/epochwall/agent"]


def count_forwarded(cluster, direction):
    return sum(
        cluster.send_probe("host-0", "web", SERVICE_PORT, direction, port)[0] == FORWARDED for port in REMOTE_PORTS
    )


def restart_agent(cluster, signal_number):
    os.kill(cluster.find_agent_process("host-0"), signal_number)
    time.sleep(0.3)
    cluster.start_nodes("host-0", flags=UNIT_FLAGS)
    require_condition(lambda: cluster.is_forwarded("host-0", "web", SERVICE_PORT), "host-0 forwards again")


def check_connections(is_control):
    with UpgradeCluster(host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", SERVICE_PORT)])
        cluster.upgrade_stores()
        cluster.reload_agent("host-0")
        cluster.upgrade_relays()
        cluster.reload_agent("host-0")
        if is_control:
            restart_agent(cluster, signal.SIGTERM)
        # There is no egress rule, so a reply passes only while its connection is tracked.
        if [count_forwarded(cluster, direction) for direction in (EGRESS, INGRESS, EGRESS)] != [0, 20, 20]:
            raise RuntimeError("the connections are not tracked before the crash")
        restart_agent(cluster, signal.SIGKILL)
        lost_count = len(REMOTE_PORTS) - count_forwarded(cluster, EGRESS)
        print(f"{lost_count} of {len(REMOTE_PORTS)} connections are lost")
        return [f"the agent's crash lost {lost_count} of {len(REMOTE_PORTS)} tracked connections"] * (lost_count > 0)


run_script(check_connections)
