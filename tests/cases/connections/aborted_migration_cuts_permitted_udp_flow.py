#!/usr/bin/env python3
"""After an aborted migration, revoking an ingress rule cuts a UDP flow that the VM has opened under its egress rule.

Trigger: a migration is staged and aborted, with no release and no fault. 2 s later the VM opens a UDP flow. The ingress
rule, which that flow has not used, is then removed.
Expected (Connections): the flow survives, because the egress rule still permits it.
Got: both directions are dropped as connection_revoked.
--control: no migration.
"""

import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_udp_frame
from driver.rules import EGRESS_RULE
from driver.testbed import run_testbed_case

INGRESS_RULE = {"id": "ingress", "priority": 10, "direction": "ingress", "action": "allow", "protocol": "udp"}
FLOW = [
    (build_udp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 51820), EGRESS),
    (build_udp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 51820, 40000), INGRESS),
]


def check_case(testbed, arguments):
    cluster = testbed.cluster
    cluster.create_vm("web", "host-0", [EGRESS_RULE, INGRESS_RULE])
    if not arguments.control:
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        cluster.call_api("POST", "/v1/vms/web/migration/abort", {"epoch": epoch})
    time.sleep(2)
    require(set(cluster.get_verdicts("host-0", "web", FLOW * 2)) == {"forwarded"}, "the flow did not open")
    cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [EGRESS_RULE]})
    verdicts = cluster.get_verdicts("host-0", "web", FLOW * 2)
    has_bug = set(verdicts) != {"forwarded"}
    return has_bug, f"the verdicts of the flow are {verdicts}"


run_testbed_case(check_case, needs_qemu=False)
