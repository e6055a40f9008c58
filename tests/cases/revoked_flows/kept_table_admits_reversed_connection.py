#!/usr/bin/env python3
"""A revoked TCP connection passes under an earlier one's entry in a table that was never delivered.

Trigger: the link between the hosts fails, the guest opens a connection on host-0, and the VM is cut over. On host-1 its peer opens a
connection with the same ports. The cutover is reverted without a handoff, and the ingress rule is removed with 200.
Expected (Connections): host-0 drops the peer's segments. Got: they pass.
--control: the VM has no ingress rule, so no connection is reversed, and the guest's connection must survive.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, TCP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

SYN = 2
PORTS = (873, 2049)


def open_connection(host, origin, reverse):
    for direction, flags, numbers in [(origin, SYN, (0, 0)), (reverse, SYN | ACK, (0, 1)), (origin, ACK, (1, 1))]:
        require(send_packet(host, "vm", direction, TCP, *PORTS, flags, numbers) == "forwarded", "no connection opened")


def find_violation():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        ingress_rules = [] if IS_CONTROL else [{**build_rule("service", PORTS[0]), "protocol": "tcp"}]
        cluster.create_vm("vm", "host-0", [*ingress_rules, EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        open_connection("host-0", EGRESS, INGRESS)
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        if not IS_CONTROL:
            open_connection("host-1", INGRESS, EGRESS)
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", {"epoch": epoch, "reverts_cutover": True})
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        verdict = send_packet("host-0", "vm", INGRESS, TCP, *PORTS, ACK, (1, 1))
        return (
            [] if verdict == ("forwarded" if IS_CONTROL else "connection_revoked") else [f"the segment got {verdict}"]
        )


run_case(find_violation)
