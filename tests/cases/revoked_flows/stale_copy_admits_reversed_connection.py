#!/usr/bin/env python3
"""A revoked TCP connection passes under the target's copy of an earlier one with the same ports.

Trigger: the guest has an outbound connection when it is staged, and the link to the target then fails. The guest resets the connection, and
its peer opens one with the same ports. The source dies, the migration is cut over, and the ingress rule is removed with 200.
Expected (Connections): the source forwards no segment of that handshake, or the target drops the peer's segments. Got: they pass.
--control: the link does not fail, and a retransmitted SYN must open the connection.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, TCP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

SYN, RST = 2, 4
PORTS = (873, 2049)


def open_connection(origin, reverse, first_number):
    """Both sides start at the sequence number `first_number`."""
    numbers = [(first_number, 0), (first_number, first_number + 1), (first_number + 1, first_number + 1)]
    for direction, flags, pair in zip([origin, reverse, origin], [SYN, SYN | ACK, ACK], numbers, strict=True):
        require(send_packet("host-0", "vm", direction, TCP, *PORTS, flags, pair) == "forwarded", "no connection opened")


def find_violation():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", "host-0", [{**build_rule("service", PORTS[0]), "protocol": "tcp"}, EGRESS_RULE])
        open_connection(EGRESS, INGRESS, 0)
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([] if IS_CONTROL else [("host-0", "host-1")])
        send_packet("host-0", "vm", EGRESS, TCP, *PORTS, RST)

        def send_syn():
            return send_packet("host-0", "vm", INGRESS, TCP, *PORTS, SYN, (1 << 30, 0))

        if wait_until(lambda: send_syn() == "forwarded", 20 if IS_CONTROL else 3) is None:
            require(not IS_CONTROL, "the SYN is still dropped after the target has had time to confirm")
            verdicts = {send_syn(), send_packet("host-0", "vm", EGRESS, TCP, *PORTS, SYN | ACK)}
            return [] if verdicts == {"origin_pinned"} else [f"the handshake got {verdicts}"]
        open_connection(INGRESS, EGRESS, 1 << 30)
        time.sleep(1)
        cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        verdict = send_packet("host-1", "vm", INGRESS, TCP, *PORTS, ACK, ((1 << 30) + 1,) * 2)
        require(verdict in ("forwarded", "connection_revoked"), f"the segment got {verdict}")
        return ["host-1 forwards the revoked connection"] if verdict == "forwarded" else []


run_case(find_violation)
