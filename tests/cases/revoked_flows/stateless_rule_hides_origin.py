#!/usr/bin/env python3
"""An inbound UDP flow outlives its rule if that rule is `allow-stateless` when the guest first sends after a table loss.

Trigger: a peer opens a flow, its rule becomes `allow-stateless`, and a crash loses the runtime directory. The guest sends on the
flow, and the rule is then removed with 200. Expected: the peer's datagrams are dropped. --control: the runtime directory is kept.
"""

import shutil

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000
RUNTIME_DIRECTORY = "/dev/shm/host-0"


def list_violations():
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host-0": ["--runtime-directory", RUNTIME_DIRECTORY]}
    ) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-0", "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "no flow opened")
        edit = {"remove": ["service"], "add": [build_rule("stateless", VM_PORT, "allow-stateless")]}
        cluster.call_api("PATCH", "/v1/policies/acme.vm", edit)
        cluster.stop_nodes("host-0")
        if not IS_CONTROL:
            shutil.rmtree(RUNTIME_DIRECTORY)
        cluster.start_nodes("host-0")
        require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the gate did not open")
        require(send_reply(VM_PORT), "the guest's datagram was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["stateless"]})
        return ["host-0 forwards the peer's datagram without an ingress rule"] * cluster.is_forwarded(
            "host-0", "vm", VM_PORT
        )


run_case(list_violations)
