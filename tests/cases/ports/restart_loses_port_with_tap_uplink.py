#!/usr/bin/env python3
"""An agent that starts while its predecessor exits gets the directory's lock before the TAP uplinks are closed.

Trigger: ports with TAP uplinks; SIGTERM, and a start without a wait for the old process's exit. The agent supports that: it
waits 500 ms for the lock.
Expected (docs/hypervisor.md): the new agent attaches every port again, or is refused.
Got: it starts, cannot open some uplinks (EBUSY), and forgets those ports. Their VMs have no network until `port attach`.
--control: the start waits for the exit.
"""

import os
import signal

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import run_shell
from driver.processes import is_process_running
from driver.waiting import poll_condition

PORT_COUNT, RESTART_LIMIT = 20, 30


def count_attached_ports(cluster):
    """A port that the agent is still retrying is listed with a disconnection."""
    return sum(not port.get("disconnections") for port in cluster.run_local_command("host-0", "port", "list"))


def check_case():
    with DevCluster(host_count=1) as cluster:
        node = cluster.nodes["host-0"]
        for index in range(PORT_COUNT):
            run_shell(f"""ip tuntap add tap{index} mode tap; ip link set tap{index} up
                          ip tuntap add up{index} mode tap; ip link set up{index} up master br0""")
            cluster.run_local_command(
                "host-0", "port", "attach", f"vm-{index}", "--tap", f"tap{index}", "--uplink", f"up{index}"
            )
        for restart_count in range(1, RESTART_LIMIT + 1):
            if IS_CONTROL:
                cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
            else:
                os.kill(node["pid"], signal.SIGTERM)
            cluster.start_nodes("host-0")

            def is_started():
                if not is_process_running(node["pid"]):
                    cluster.start_nodes("host-0")
                return (cluster.get_local_status("host-0") or {}).get("process_id") == node["pid"]

            require(poll_condition(is_started), "the new agent does not answer")
            require(
                poll_condition(lambda: cluster.get_local_status("host-0")["lease_remaining_ms"] > 0),
                "the new agent has no lease",
            )
            poll_condition(lambda: count_attached_ports(cluster) == PORT_COUNT)
            lost_count = PORT_COUNT - count_attached_ports(cluster)
            if lost_count:
                print(next(line for line in cluster.read_log("host-0").splitlines() if "not attached" in line))
                return True, f"restart {restart_count} lost {lost_count} of {PORT_COUNT} ports"
        return False, f"{RESTART_LIMIT} restarts kept all {PORT_COUNT} ports"


run_case(check_case, has_bridge=True)
