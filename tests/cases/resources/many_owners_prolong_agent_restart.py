#!/usr/bin/env python3
"""An agent's restart takes time quadratic in its policies if they have many owners.

Trigger: a host has 200 VMs, each of its own tenant and with 10 policies of one rule. Its agent restarts.
Expected (docs/hypervisor.md, docs/operations.md): the gates open about as soon as with one tenant.
Got: the agent uses many times the CPU time, and drops traffic meanwhile. --control: both runs have one tenant.
"""

import os
import signal
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

VM_COUNT, POLICIES_PER_VM = 200, 10


def check_promise():
    with Cluster(
        store_count=1, relay_count=1, host_count=2, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:

        def measure_restart(host, tenant_count):
            """Returns the seconds until every gate is open, and the agent's CPU seconds."""
            vms, policies = [], []
            for index in range(VM_COUNT):
                tenant = f"tenant-{index % tenant_count}"
                ids = [f"{tenant}.{host}-{index}-{number}" for number in range(POLICIES_PER_VM)]
                policies += [{"id": policy, "rules": [build_rule("service", 1000)]} for policy in ids]
                vms.append({"id": f"{host}-{index}", "tenant": tenant, "policies": ids, "host": host})
            cluster.call_api("POST", "/v1/bulk", {"policies": policies, "vms": vms})

            def wait_for_gates():
                seconds = wait_until(lambda: cluster.read_metrics(host).get("agent_open_gates") == VM_COUNT, 60, 0.1)
                require(seconds is not None, f"the gates of {host} did not open within 60 s")
                return seconds

            wait_for_gates()
            cluster.stop_nodes(host, signal_number=signal.SIGTERM)
            cluster.start_nodes(host)
            seconds = wait_for_gates()
            fields = Path(f"/proc/{cluster.processes[host].pid}/stat").read_text().rsplit(")", 1)[1].split()
            return round(seconds, 2), (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        baseline, result = measure_restart("host-0", 1), measure_restart("host-1", 1 if IS_CONTROL else VM_COUNT)
        return result[1] > 3 * baseline[1], f"(seconds, CPU seconds) for one tenant: {baseline}; second run: {result}"


run_case(check_promise)
