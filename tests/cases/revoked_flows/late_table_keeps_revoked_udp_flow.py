#!/usr/bin/env python3
"""A UDP flow survives the revocation of its ingress rule if the connection table misses the cutover.

Trigger: a VM with an ingress rule for UDP port 5000 and the tutorial's `outbound` rule is staged on host-1. The link between
the two hosts drops packets for 13 s. A remote peer opens a flow, the cutover returns 200, the guest replies on host-1, and
the ingress rule is removed with 200 `enforced`.
Expected (Connections, P5): host-1 drops the peer's packets from the acknowledgement on.
Got: host-1 forwards them during the fault, and for as long as they continue after it.
--short-fault: the link drops packets for 3 s. --control: the link has no fault.
"""

import sys
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.waiting import read_clock

FAULT_SECONDS = 3 if "--short-fault" in sys.argv else 13
RECOVERY_SECONDS = 15
VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0) as cluster:
        outbound_rule = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), outbound_rule])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if "--control" not in sys.argv:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        fault_end = read_clock() + FAULT_SECONDS
        if (
            not cluster.is_forwarded("host-0", "vm", VM_PORT)
            or cluster.send_probe("host-0", "vm", VM_PORT, EGRESS)[0] != FORWARDED
        ):
            raise RuntimeError("host-0 dropped the first exchange")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        print("verdict of the guest's reply on host-1:", cluster.send_probe("host-1", "vm", VM_PORT, EGRESS)[0])
        print("revocation:", cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]}))
        acknowledged_at, last_forwarded_at, is_link_restored = read_clock(), None, False
        while read_clock() < fault_end + RECOVERY_SECONDS:
            if read_clock() > fault_end and not is_link_restored:
                cluster.block_links([])
                is_link_restored = True
            if is_forwarded := cluster.is_forwarded("host-1", "vm", VM_PORT):
                last_forwarded_at = read_clock()
            time.sleep(0.1)
        if last_forwarded_at is None:
            return []
        suffix = f", and still does {RECOVERY_SECONDS} s after the fault" if is_forwarded else ""
        return [
            f"host-1 forwarded the revoked flow for {last_forwarded_at - acknowledged_at:.1f} s after the acknowledgement{suffix}"
        ]


run_case(list_violations)
