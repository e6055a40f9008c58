#!/usr/bin/env python3
"""A guest's datagram reopens a UDP flow that was revoked before its table was lost.

Trigger: a peer opens a flow, and its ingress rule is removed with 200. The agent crashes and loses its runtime directory. The
guest sends on the flow.
Expected (Connections): the peer's datagrams are still dropped.
Got: they are forwarded, as replies in an outbound flow.
--control: the runtime directory is kept. --large-policy: the policy has 300 more rules. --migrate: the VM migrates before the
guest sends. --staged: the VM is staged on a stopped host, so it returns only after another VM has got its table.
"""

import shutil
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000
RUNTIME_DIRECTORY = "/dev/shm/host-0"


def check_case():
    with Cluster(relay_count=0, node_flags={"host-0": ["--runtime-directory", RUNTIME_DIRECTORY]}) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe(host, "vm", vm_port, EGRESS)[0] == FORWARDED

        host = "host-0"
        padding = [build_rule(f"r{port}", port) for port in range(1, 301) if "--large-policy" in sys.argv]
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE, *padding])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "no flow opened")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        if "--staged" in sys.argv:
            cluster.create_vm("other", "host-0", [EGRESS_RULE])
            cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})
            cluster.stop_nodes("host-1")
        cluster.stop_nodes("host-0")
        if not IS_CONTROL:
            shutil.rmtree(RUNTIME_DIRECTORY)
        cluster.start_nodes("host-0")
        require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the gate did not open")
        if "--migrate" in sys.argv:
            host = "host-1"
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
            require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the target's gate did not open")
        is_reopened = send_reply(VM_PORT) and cluster.is_forwarded(host, "vm", VM_PORT)
        return is_reopened, f"{host} {'forwards' if is_reopened else 'drops'} the revoked flow"


run_case(check_case)
