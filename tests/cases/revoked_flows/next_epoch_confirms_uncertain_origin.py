#!/usr/bin/env python3
"""After a table has missed its cutover, the VM's next epoch lets a UDP flow survive the revocation of its rule again.

Trigger: that of late_table_keeps_revoked_udp_flow. While the link between host-0 and host-1 still fails, the VM migrates on to
host-2 (--abort: that migration is aborted). The link returns, and the ingress rule is removed with 200 `enforced`.
Expected (Connections): the peer's packets are dropped. --control: no second migration.
"""

import sys
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule

VM_PORT, RECOVERY_SECONDS = 5000, 5


def is_revoked_flow_forwarded():
    with Cluster(relay_count=0, host_count=3) as cluster:
        outbound_rule = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), outbound_rule])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        if not cluster.is_forwarded("host-0", "vm", VM_PORT):
            raise RuntimeError("host-0 dropped the peer's first packet")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        if cluster.send_probe("host-1", "vm", VM_PORT, EGRESS)[0] != FORWARDED:
            raise RuntimeError("host-1 dropped the guest's reply")
        host = "host-1"
        if "--control" not in sys.argv:
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-2"})["epoch"]
            host, action = ("host-1", "abort") if "--abort" in sys.argv else ("host-2", "cutover")
            cluster.call_api("POST", f"/v1/vms/vm/migration/{action}", {"epoch": epoch})
        cluster.block_links([])
        time.sleep(RECOVERY_SECONDS)
        if not cluster.is_forwarded(host, "vm", VM_PORT):
            raise RuntimeError(f"{host} dropped the flow before the revocation")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        return cluster.is_forwarded(host, "vm", VM_PORT)


def list_violations():
    return ["the peer's flow passes after its rule's revocation"] if is_revoked_flow_forwarded() else []


run_case(list_violations)
