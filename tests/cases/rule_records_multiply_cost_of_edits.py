#!/usr/bin/env python3
"""The writer of `recent-rules-BOOT` filters every policy of every VM for each version, so small edits occupy a core.

Trigger: 200 VMs on one host share 15 policies of 250 TCP rules, and a small one. That one gets 20 edits of a TCP rule per second.
Expected (A7, D11): the agent uses under 15% of a core, since no recorded rule changes. Without the writer it uses 1%.
Got: about half of a core.
--control: the VMs lack the 15 policies, and there are 20 of them.
"""

import os
import time
from pathlib import Path

from fault_driver import Cluster, build_rule
from store_driver import run_case

EDIT_COUNT, EDIT_INTERVAL_SECONDS, MAX_CPU_FRACTION = 200, 0.05, 0.15


def build_tcp_rule(port):
    return {**build_rule(f"r{port}", port), "protocol": "tcp"}


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def check_case(is_control):
    with Cluster(store_count=1, relay_count=0, host_count=1) as cluster:
        policies = [f"acme.p{index}" for index in range(1 if is_control else 16)]
        for index, policy in enumerate(policies):
            rules = [build_tcp_rule(10000 + 250 * index + offset) for offset in range(250 if index else 1)]
            cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": rules})
        for index in range(20 if is_control else 200):
            cluster.call_api("PUT", f"/v1/vms/vm-{index}", {"tenant": "acme", "policies": policies})
            cluster.call_api("POST", f"/v1/vms/vm-{index}/place", {"host": "host-0"})
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster.processes["host-0"])
        for index in range(1, EDIT_COUNT + 1):
            cluster.call_api("PUT", f"/v1/policies/{policies[0]}", {"rules": [build_tcp_rule(index)]})
            time.sleep(max(0, start_time + index * EDIT_INTERVAL_SECONDS - time.monotonic()))
        fraction = (read_cpu_seconds(cluster.processes["host-0"]) - start_cpu_seconds) / (time.monotonic() - start_time)
        return fraction > MAX_CPU_FRACTION, f"the agent used {fraction:.0%} of a core"


run_case(check_case)
