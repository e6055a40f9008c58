#!/usr/bin/env python3
"""A UDP flow survives the revocation of its rule if the VM migrates again while its table is late, before the guest replies.

Trigger: a peer opens a flow on host-0. The link between host-0 and host-1 fails, and the VM is cut over to host-1 and then
to host-2. Only then does the guest reply. The link returns, and the ingress rule is removed with 200 `enforced`.
Expected (Connections, P5): the peer's packets are dropped. Got: they pass for as long as the flow is active.
--control: the second migration is aborted. That variant also detects the mutation "A source that succeeds itself awaits no
table from the aborted target".
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule

VM_PORT, RECOVERY_SECONDS, OBSERVATION_SECONDS = 5000, 5, 5


def list_violations():
    with Cluster(relay_count=0, host_count=3, spare_store_count=0) as cluster:
        outbound_rule = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), outbound_rule])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_both_directions(["host-0"], ["host-1"])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "host-0 dropped the peer's first packet")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-2"})["epoch"]
        host, decision = ("host-1", "abort") if IS_CONTROL else ("host-2", "cutover")
        cluster.call_api("POST", f"/v1/vms/vm/migration/{decision}", {"epoch": epoch})
        time.sleep(0.5)
        require(cluster.send_probe(host, "vm", VM_PORT, EGRESS)[0] == FORWARDED, f"{host} dropped the guest's reply")
        cluster.block_links([])
        time.sleep(RECOVERY_SECONDS)
        require(cluster.is_forwarded(host, "vm", VM_PORT), f"{host} dropped the flow before the revocation")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        seconds = cluster.measure_forwarding(host, "vm", VM_PORT, OBSERVATION_SECONDS)
        return [f"{host} passes the peer's flow for {seconds} of {OBSERVATION_SECONDS} s after its revocation"] * (
            seconds > 0
        )


run_case(list_violations)
