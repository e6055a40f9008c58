#!/usr/bin/env python3
"""An inbound UDP stream that opens in a gap is cut by a later edit of the egress rule, long after the gap has ended.

Trigger: without any fault, the VM is unplaced and placed again. A peer opens a stream under an ingress rule, and keeps it active. Three
    UDP timeouts later (5 s each, not 180 s), the tenant narrows the egress rule to TCP.
Expected (docs/promises.md, Connections: a tracked connection survives the changes that permit it): the stream continues.
Got: `connection_revoked` in both directions. docs/packets.md, Gaps, describes this as a flow that "needs both rules".
--revert: the gap comes from an abort with `reverts_cutover` between two healthy hosts, in which the whole table returns.
--control: the VM is placed only once.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.gaps import SERVICE_PORT, build_timeout_flags, create_gap, is_table_complete
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

HOST, TIMEOUT_SECONDS = "host-0", 5


def exchange_datagrams():
    return [send_packet(HOST, "vm", direction, UDP, SERVICE_PORT, 40000) for direction in (INGRESS, EGRESS)]


def revert_cutover(cluster):
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
    cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
    cluster.call_api("POST", "/v1/vms/vm/migration/abort", {"epoch": epoch, "reverts_cutover": True})


def list_violations():
    with Cluster(relay_count=2, witness_count=3, node_flags=build_timeout_flags(TIMEOUT_SECONDS)) as cluster:
        cluster.create_vm("vm", HOST, [build_rule("service", SERVICE_PORT), EGRESS_RULE])
        if "--revert" in sys.argv and not IS_CONTROL:
            revert_cutover(cluster)
        elif not IS_CONTROL:
            create_gap(cluster, "vm", HOST)
        for _ in range(3 * TIMEOUT_SECONDS):
            time.sleep(1)
            require(exchange_datagrams() == ["forwarded"] * 2, "the stream was dropped before the edit")
        require(is_table_complete(cluster), "the gap has not ended")
        patch = {"remove": [EGRESS_RULE["id"]], "add": [{**EGRESS_RULE, "protocol": "tcp"}]}
        cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        verdicts = exchange_datagrams()
        return [f"the inbound stream, which its rule still allows, got {verdicts}"] * (verdicts != ["forwarded"] * 2)


run_case(list_violations)
