#!/usr/bin/env python3
"""Connections are lost if their table is delivered only after the VM has moved again.

Default: the VM is staged on host-1, the link between the hosts fails, and a connection opens on host-0. The VM is cut over,
and migrates on to host-2. Then the link returns.
--abort: host-0 releases the VM, a connection opens on host-1, and the migration is aborted while the agent of host-1 is stopped.
Expected (docs/architecture.md, A live migration): the VM's host gets the connection once the fault has ended.
Got: it drops the peer's segments for good.
--control: the link has no fault, or with --abort the agent keeps running.
"""

import signal
import sys

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_handshake, build_tcp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

HANDSHAKE = build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 443, EGRESS)
REPLY = (build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001), INGRESS)


def are_forwarded(host, packets):
    return set(PROBE_CLIENT.get_verdicts(host, "vm", packets, window_size=1)) == {"forwarded"}


def list_violations():
    with Cluster(relay_count=0, host_count=3) as cluster:

        def call_migration(step, body):
            return cluster.call_api("POST", f"/v1/vms/vm/migration{step}", body)

        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        epoch = {"epoch": call_migration("", {"target": "host-1"})["epoch"]}
        if "--abort" in sys.argv:
            host = "host-0"
            require(cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", epoch) == 200, "the release failed")
            require(cluster.call_agent("host-1", "GET", "/v1/vms/vm/open") == 200, "host-1 did not open its gate")
            require(are_forwarded("host-1", HANDSHAKE), "host-1 dropped the handshake")
            if not IS_CONTROL:
                cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
            call_migration("/abort", epoch)
            require(IS_CONTROL or not are_forwarded(host, [REPLY]), "host-0 has the connection during the fault")
            if not IS_CONTROL:
                cluster.start_nodes("host-1")
        else:
            host = "host-2"
            if not IS_CONTROL:
                cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
            require(are_forwarded("host-0", HANDSHAKE), "host-0 dropped the handshake")
            call_migration("/cutover", epoch)
            call_migration("/cutover", {"epoch": call_migration("", {"target": host})["epoch"]})
            require(IS_CONTROL or not are_forwarded(host, [REPLY]), "host-2 has the connection during the fault")
            cluster.block_links([])
        is_lost = wait_until(lambda: are_forwarded(host, [REPLY]), 20) is None
        return [f"{host} lacks the connection 20 s after the fault"] if is_lost else []


run_case(list_violations)
