#!/usr/bin/env python3
"""A target that has rebooted since the staging takes the arriving guest for a new one, so a revoked UDP flow resumes and TCP is lost.

Trigger: a migration is staged, and the target reboots. The orchestrator copies the guest to it once it is back, and cuts over the staged
    epoch. The target's agent gets its first session only after that. On the source, the guest has a TCP connection and a revoked UDP flow.
Expected (docs/promises.md, P5; docs/packets.md, Gaps: a gate that opens before the source's handoff has a late gap, and a running guest
    without a whole table has a loss): the revoked flow stays cut.
Got: the table is empty and counts as complete, and the source's table is refused. The guest's datagram opens an outbound entry, through
    which the revoked peer's datagrams pass.
--control: the target's agent crashes and loses its runtime directory, without a reboot.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.gaps import SERVICE_PORT, exchange_segments, is_table_complete, open_tcp_connection, wait_for_gate
from driver.probes import send_packet
from driver.rebooting_cluster import RebootingCluster
from driver.rules import EGRESS_RULE, build_rule

SOURCE, TARGET, VM_PORT = "host-0", "host-1", 20000


def exchange_datagrams(host, directions):
    return [send_packet(host, "vm", direction, UDP, SERVICE_PORT, 40000) for direction in directions]


def list_violations():
    with RebootingCluster(relay_count=2, witness_count=3) as cluster:
        cluster.create_vm("vm", SOURCE, [build_rule("service", SERVICE_PORT), EGRESS_RULE])
        open_tcp_connection(SOURCE, VM_PORT)
        require(exchange_datagrams(SOURCE, (INGRESS, EGRESS)) == ["forwarded"] * 2, "the permitted flow is dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": TARGET})["epoch"]
        time.sleep(3)
        if IS_CONTROL:
            cluster.stop_nodes(TARGET)
            cluster.clear_runtime_directories(TARGET)
        else:
            cluster.power_off_host(TARGET)
        status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/cutover?wait=false", {"epoch": epoch})
        require(status == 202, f"the cutover returned {status}: {reply}")
        time.sleep(1)
        cluster.start_nodes(TARGET)
        wait_for_gate(TARGET)
        time.sleep(3)
        verdicts = exchange_datagrams(TARGET, (EGRESS, INGRESS))
        print(f"{verdicts}; is_complete: {is_table_complete(cluster)}; TCP: {exchange_segments(TARGET, VM_PORT)}")
        return [f"the guest's and the revoked peer's datagrams got {verdicts}"] if "forwarded" in verdicts else []


run_case(list_violations)
