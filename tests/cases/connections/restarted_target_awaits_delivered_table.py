#!/usr/bin/env python3
"""A target that restarts between the handoff and the cutover awaits the delivered table again, and cuts permitted flows.

Trigger: `local release` hands a VM to host-1, whose agent restarts before the cutover is recorded. After the migration the
guest opens a UDP flow under its egress rule, and an ingress rule that also matches its port is removed.
Expected (Connections): the flow continues, because the egress rule still allows its first packet.
--take-over: host-1 runs $EPOCHWALL_0_3_BINARY, and is upgraded instead. --control: the restart follows the cutover.
"""

import os
import sys

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import EGRESS, build_udp_frame
from driver.rules import EGRESS_RULE, build_rule

IS_TAKEOVER, VM_PORT = "--take-over" in sys.argv, 5000


def replace_target_agent(cluster):
    cluster.nodes["host-1"]["command"][0] = cluster.binary
    (cluster.take_over_agent if IS_TAKEOVER else cluster.restart_agent)("host-1")


def check_case():
    with DevCluster() as cluster:
        if IS_TAKEOVER:
            cluster.nodes["host-1"]["command"][0] = os.environ["EPOCHWALL_0_3_BINARY"]
            cluster.restart_agent("host-1")
            cluster.create_vm("other", "host-1", [])
        cluster.create_vm("vm", "host-0", [EGRESS_RULE, build_rule("service", VM_PORT)])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.run_local_command("host-0", "local", "release", "vm", "--epoch", str(epoch))
        cluster.wait_for_gate("host-1", "vm")
        if not IS_CONTROL:
            replace_target_agent(cluster)
            # Returns once the new agent has a view in which the source still has its grant.
            cluster.create_vm("barrier", "host-1", [])
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        if IS_CONTROL:
            replace_target_agent(cluster)
        cluster.wait_for_gate("host-1", "vm")
        request = build_udp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, VM_PORT, 53)
        require(cluster.get_verdict("host-1", "vm", request, EGRESS) == "forwarded", "the first packet was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        verdict = cluster.get_verdict("host-1", "vm", request, EGRESS)
        return verdict != "forwarded", f"the guest's own flow is {verdict} after the removal of an ingress rule"


run_case(check_case, has_bridge=True)
