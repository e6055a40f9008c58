#!/usr/bin/env python3
"""A source that restarts delivers no record of an expired entry, so its target confirms the wrong origin.

Trigger: the link between a migration's hosts fails, and a peer opens a UDP flow on host-0. The cutover follows 22 s later, and the
guest continues the flow on host-1. host-0 crashes after the entry has expired, and then delivers its table, under 30 s late.
The flow's ingress rule is removed with 200.
Expected (Connections): host-1 drops the flow, and forwards one that the guest has opened meanwhile.
Got: host-1 takes both for outbound flows.
--control: host-0 keeps running. --take-over: it is reloaded.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

INBOUND_PORT = 5000
OUTBOUND_PORT = 5001


def check_case():
    with Cluster(relay_count=0) as cluster:

        def send_datagram(vm_port):
            return cluster.send_probe("host-1", "vm", vm_port, EGRESS)[0] == FORWARDED

        def continue_flows(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                require(
                    send_datagram(INBOUND_PORT) and send_datagram(OUTBOUND_PORT), "a permitted datagram was dropped"
                )
                time.sleep(0.2)

        rules = [build_rule("service", INBOUND_PORT), build_rule("other", OUTBOUND_PORT), EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules)
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(cluster.is_forwarded("host-0", "vm", INBOUND_PORT), "no flow opened")
        expiry_time = time.monotonic() + 31
        time.sleep(22)
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: send_datagram(INBOUND_PORT), 5) is not None, "the gate did not open")
        continue_flows(expiry_time + 1 - time.monotonic())
        if "--take-over" in sys.argv:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-0"))
        elif not IS_CONTROL:
            cluster.stop_nodes("host-0")
            cluster.start_nodes("host-0")
        cluster.block_links([])
        continue_flows(10)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service", "other"]})
        verdicts = [send_datagram(INBOUND_PORT), send_datagram(OUTBOUND_PORT)]
        return verdicts != [False, True], f"host-1 forwards the inbound and the outbound flow: {verdicts}"


run_case(check_case)
