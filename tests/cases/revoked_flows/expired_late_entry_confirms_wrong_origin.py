#!/usr/bin/env python3
"""A table that arrives after a flow's entry in it has expired confirms the wrong origin, and the flow outlives its rule.

Trigger: the link between a migration's hosts fails, and a peer opens a UDP flow on host-0. After the cutover the guest
continues the flow on host-1, and host-0 crashes. It and the link return after the UDP timeout, here of 3 s, and the flow's ingress rule is removed with 200.
Expected (Connections): host-1 drops the flow.
Got: the table has no record that corrects the origin, so host-1 takes the flow for an outbound one.
--control: the timeout is the default, so the entry has not expired.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


class ShortTimeoutCluster(Cluster):
    def build_command(self, node):
        flags = ["--udp-timeout-seconds", "3"] if node.startswith("host") and not IS_CONTROL else []
        return super().build_command(node) + flags


def list_violations():
    with ShortTimeoutCluster(relay_count=0) as cluster:

        def send_reply():
            return cluster.send_probe("host-1", "vm", VM_PORT, EGRESS)[0] == FORWARDED

        def continue_flow(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                require(send_reply(), "a permitted datagram was dropped")
                time.sleep(0.2)

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", VM_PORT), 10) is not None, "no flow opened")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(send_reply, 2) is not None, "the gate did not open")
        cluster.stop_nodes("host-0")
        continue_flow(5)
        cluster.block_links([])
        cluster.start_nodes("host-0")
        continue_flow(5)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        return ["host-1 forwards the revoked flow"] if send_reply() else []


run_case(list_violations)
