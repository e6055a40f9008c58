#!/usr/bin/env python3
"""A guest's reply reopens a revoked UDP flow if the target's agent restarts while the connection table is late.

Trigger: the link between a migration's hosts fails, and a peer opens a flow on host-0. After the cutover the flow's ingress
rule is removed with 200, and the agent of host-1 restarts. Only then does the guest send the flow's first packet on host-1.
Expected: host-1 drops the peer's packets.
Got: the new process does not know the removed rule, so the reply creates an egress entry.
--control: the agent does not restart. In place of the restart, --take-over replaces the agent, and --move migrates the VM again.
"""

import subprocess
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0, host_count=3) as cluster:

        def send_reply(host, vm_port):
            return cluster.send_probe(host, "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", VM_PORT), 10) is not None, "no flow opened")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        host = "host-2" if "--move" in sys.argv else "host-1"
        if "--move" in sys.argv:
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        elif "--take-over" in sys.argv:
            directory = cluster.get_data_directory(host)
            subprocess.run([cluster.binary, "local", "restart", "--data-directory", directory], check=True)
        elif not IS_CONTROL:
            cluster.stop_nodes("host-1")
            cluster.start_nodes("host-1")
        require(wait_until(lambda: send_reply(host, VM_PORT + 1), 20) is not None, "the gate did not open")
        is_reopened = any(send_reply(host, VM_PORT) for _ in range(5))
        return [f"{host} forwards the revoked flow"] if is_reopened else []


run_case(list_violations)
