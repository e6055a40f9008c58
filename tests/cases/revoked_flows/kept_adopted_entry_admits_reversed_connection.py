#!/usr/bin/env python3
"""A revoked inbound TCP connection passes under the entry of an earlier, adopted connection in a kept table.

Trigger: host-0 adopts an outbound connection. The link between the hosts fails, and the VM is cut over. An ingress rule is added, and on
host-1 the peer opens a connection with the same ports. That rule is removed with 200, and the cutover is reverted without a handoff.
Expected (docs/architecture.md, TCP entries on two hosts: a kept entry is outdated, and needs the rules of both directions): host-0 drops the
peer's segments.
Got: it forwards them, because an entry with an assumed origin is never marked as outdated.
--control: the outbound connection opens with a SYN, and is not adopted.
"""

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, SYN, TCP
from driver.namespaces import create_namespace, create_uplink
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

PORTS = (873, 2049)


def send_segment(host, direction, flags=ACK, numbers=(1, 1)):
    return send_packet(host, "vm", direction, TCP, *PORTS, flags, numbers)


def open_connection(host, origin, reverse):
    for segment in [(origin, SYN, (0, 0)), (reverse, SYN | ACK, (0, 1)), (origin, ACK, (1, 1))]:
        require(send_segment(host, *segment) == "forwarded", "no connection opened")


def list_violations():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        create_namespace("guest", "guest-tap", VM_MAC, [])
        create_uplink("uplink")
        cluster.create_vm("vm", "host-0", [EGRESS_RULE], mac=VM_MAC, addresses=[VM_ADDRESS])
        options = ["--tap", "guest-tap", "--uplink", "uplink", "--adopt-connections", "10m"]
        cluster.run_command("port", "attach", "vm", *options, "--data-directory", cluster.get_data_directory("host-0"))
        if IS_CONTROL:
            open_connection("host-0", EGRESS, INGRESS)
        verdicts = {send_segment("host-0", direction) for direction in (EGRESS, INGRESS)}
        require(verdicts == {"forwarded"}, f"the outbound connection got {verdicts}")
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_both_directions(["host-0"], ["host-1"])
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("service", PORTS[0], protocol="tcp")]})
        open_connection("host-1", INGRESS, EGRESS)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        verdict = send_segment("host-1", INGRESS)
        require(verdict == "connection_revoked", f"the revoked connection got {verdict} on host-1")
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", {"epoch": epoch, "reverts_cutover": True})
        verdicts = [send_segment("host-0", direction) for direction in (INGRESS, EGRESS, INGRESS)]
        print(verdicts)
        return [f"the revoked connection has resumed on host-0: {verdicts}"] * ("forwarded" in verdicts)


run_case(list_violations, has_bridge=True)
