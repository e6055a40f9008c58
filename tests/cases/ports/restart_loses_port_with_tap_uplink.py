#!/usr/bin/env python3
"""An agent that starts while its predecessor exits gets the directory's lock before the TAP uplinks are closed.

Trigger: ports with TAP uplinks; SIGTERM, and a start without a wait for the old process's exit. The agent supports that: it
waits 500 ms for the lock.
Expected (E17): the new agent attaches every port again, or is refused.
Got: it starts, cannot open some uplinks (EBUSY), and forgets those ports. Their VMs have no network until `port attach`.
--control: the start waits for the exit.
"""

import os
import signal

from packet_driver import run_local_command, run_shell, start_configured_cluster, wait_until
from packets_driver import IS_CONTROL, get_local_status, is_process_running, require, run_check, start_node, stop_node

PORT_COUNT, RESTART_LIMIT = 20, 30


def count_attached_ports(cluster):
    """A port that the agent is still retrying is listed with a disconnection."""
    return sum(not port.get("disconnections") for port in run_local_command(cluster, "host-0", "port", "list"))


def check():
    with start_configured_cluster(host_count=1) as cluster:
        node = cluster.nodes["host-0"]
        for index in range(PORT_COUNT):
            run_shell(f"""ip tuntap add tap{index} mode tap; ip link set tap{index} up
                          ip tuntap add up{index} mode tap; ip link set up{index} up master br0""")
            run_local_command(
                cluster, "host-0", "port", "attach", f"vm-{index}", "--tap", f"tap{index}", "--uplink", f"up{index}"
            )
        for restart_count in range(1, RESTART_LIMIT + 1):
            if IS_CONTROL:
                stop_node(cluster, "host-0")
            else:
                os.kill(node["pid"], signal.SIGTERM)
            start_node(cluster, "host-0")

            def is_started():
                if not is_process_running(node["pid"]):
                    start_node(cluster, "host-0")
                return (get_local_status(cluster, "host-0") or {}).get("process_id") == node["pid"]

            require(wait_until(is_started), "the new agent does not answer")
            require(
                wait_until(lambda: get_local_status(cluster, "host-0")["lease_remaining_ms"] > 0),
                "the new agent has no lease",
            )
            wait_until(lambda: count_attached_ports(cluster) == PORT_COUNT)
            lost_count = PORT_COUNT - count_attached_ports(cluster)
            if lost_count:
                print(
                    next(
                        line
                        for line in (cluster.directory / "host-0.restart.log").read_text().splitlines()
                        if "not attached" in line
                    )
                )
                return True, f"restart {restart_count} lost {lost_count} of {PORT_COUNT} ports"
        return False, f"{RESTART_LIMIT} restarts kept all {PORT_COUNT} ports"


run_check(check)
