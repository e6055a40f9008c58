#!/usr/bin/env python3
"""Trigger: no fault. While `host evacuate host-0 --to host-1 --firewall-only` works through the stopped VMs of host-0, the
orchestrator starts one of them on host-2 with `vm place`, which returns 200.
Expected (docs/operations.md, P6): the evacuation moves only VMs of its sources, as `--cold` does through `expected_epoch`.
Got: it migrates that VM's gate from host-2, which is no source, to host-1, and exits with 0. The running VM has no network.
Control: the orchestrator starts the VM before the evacuation.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

STOPPED_VM_COUNT = 100


def check_evacuation():
    with Cluster(relay_count=1, host_count=3, witness_count=3, settle_seconds=1) as cluster:
        for index in range(STOPPED_VM_COUNT):
            cluster.create_vm(f"stopped-{index}", "host-0", [])
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])

        def start_vm():
            epoch = cluster.call_api("GET", "/v1/vms/web")["latest_epoch"]
            cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-2", "expected_epoch": epoch})
            if not cluster.is_forwarded("host-2", "web", 1000):
                raise RuntimeError("host-2 does not forward after the placement")

        if IS_CONTROL:
            start_vm()
        command = cluster.build_client_command(
            "host", "evacuate", "host-0", "--to", "host-1", "--firewall-only", "--concurrency", 1
        )
        evacuation = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if not IS_CONTROL:
            wait_until(lambda: cluster.call_api("GET", "/v1/hosts/host-0")["is_cordoned"], 10, 0.005)
            start_vm()
        output = evacuation.communicate(timeout=90)[0]
        print(
            *[line for line in output.splitlines() if "stopped-" not in line][-4:],
            f"exit code {evacuation.returncode}",
            sep="\n",
        )
        actual_host = cluster.call_api("GET", "/v1/vms/web")["host"]
        if cluster.is_forwarded("host-2", "web", 1000):
            return []
        return [
            f"the evacuation of host-0 exited with {evacuation.returncode} and moved the gate from host-2 to {actual_host}"
        ]


run_case(check_evacuation)
