#!/usr/bin/env python3
"""A placement that its host has not yet seen loses its gap if the VM is placed again, and a revoked UDP flow resumes.

Trigger: a peer opens a UDP flow to the VM. The VM is unplaced, and the flow's rule is removed. The VM is placed on its host again while
    that host's agent restarts. The call times out, so the orchestrator reads the epoch and places the VM once more.
Expected (docs/api.md, Unplacing a VM: "The next placement therefore starts with a gap, and no revoked flow resumes"): the guest's next
    datagram in the flow is dropped, and so are the peer's.
Got: the table has no gap. The guest's datagram opens an outbound entry, through which the revoked peer's datagrams pass.
--isolated: the agent keeps running, and is cut off until its session has ended.
--other-host: the first placement goes to another host, whose agent is down. The VM's own host has no fault.
--revert: no unplacing. The VM is cut over to another host, where the flow opens and is revoked. The cutover is reverted while the
    source's agent restarts, and the VM is then placed on the source.
--control: the VM is placed only once, on its own host. With --revert, it is not placed.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.gaps import SERVICE_PORT, is_table_complete, place_vm, unplace_vm, wait_for_gate
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

HOST = "host-0"
FAULTY_HOST = "host-1" if "--other-host" in sys.argv else HOST


def send_datagram(direction, host=HOST):
    return send_packet(host, "vm", direction, UDP, SERVICE_PORT, 40000)


def place_during_fault(cluster):
    if "--isolated" in sys.argv:
        cluster.isolate_nodes(FAULTY_HOST)
    else:
        cluster.stop_nodes(FAULTY_HOST, signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        place_vm(cluster, "vm", FAULTY_HOST, waits=False)
    place_vm(cluster, "vm", HOST, waits=False)
    if "--isolated" in sys.argv:
        time.sleep(3 * cluster.lease)
        cluster.block_links([])
    elif FAULTY_HOST == HOST:
        cluster.start_nodes(HOST)


def open_flow(host):
    verdicts = {send_datagram(direction, host) for direction in (INGRESS, EGRESS)}
    require(verdicts == {"forwarded"}, f"the permitted flow got {verdicts}")


def revoke_flow(cluster):
    cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})


def revert_during_restart(cluster):
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
    cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
    open_flow("host-1")
    revoke_flow(cluster)
    cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
    body = {"epoch": epoch, "reverts_cutover": True}
    status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/abort?wait=false", body)
    require(status == 202, f"the abort returned {status}: {reply}")
    if not IS_CONTROL:
        time.sleep(1)
        place_vm(cluster, "vm", HOST, waits=False)
    cluster.start_nodes(HOST)


def list_violations():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", HOST, [build_rule("service", SERVICE_PORT), EGRESS_RULE])
        if "--revert" in sys.argv:
            revert_during_restart(cluster)
        else:
            open_flow(HOST)
            unplace_vm(cluster, "vm")
            revoke_flow(cluster)
            place_during_fault(cluster)
        wait_for_gate(HOST)
        time.sleep(2)
        verdicts = {"the guest's datagram": send_datagram(EGRESS), "the revoked peer's": send_datagram(INGRESS)}
        print(f"{verdicts}; is_complete: {is_table_complete(cluster)}")
        return [f"the revoked flow has resumed: {verdicts}"] if "forwarded" in verdicts.values() else []


run_case(list_violations)
