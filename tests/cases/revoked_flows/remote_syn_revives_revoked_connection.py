#!/usr/bin/env python3
"""One SYN of the peer brings a revoked outbound TCP connection back, although the guest never accepts a new connection.

Trigger: the guest has an outbound connection from a port that an ingress rule also admits. Its egress rule is removed. After the handshake
    timeout (2 s, not 60 s) the peer sends a SYN with the connection's ports. The guest's socket is still established, so it answers with
    a bare ACK (RFC 5961), and no SYN-ACK.
Expected (docs/promises.md, Connections; docs/packets.md, Rule changes: "Revoking a rule cuts its connections in both directions"): the old
    connection's data stays dropped.
Got: its segments pass in both directions, and still do after another handshake timeout.
--control: the peer sends no SYN.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import INGRESS, SYN, TCP
from driver.gaps import exchange_segments, open_tcp_connection
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

HOST, VM_PORT, HANDSHAKE_TIMEOUT_SECONDS = "host-0", 20000, 2


def list_violations():
    flags = {"host": ["--tcp-handshake-timeout-seconds", HANDSHAKE_TIMEOUT_SECONDS]}
    with Cluster(relay_count=2, witness_count=3, host_count=1, node_flags=flags) as cluster:
        cluster.create_vm("vm", HOST, [EGRESS_RULE, build_rule("high-ports", "1024-65535", protocol="tcp")])
        open_tcp_connection(HOST, VM_PORT)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": [EGRESS_RULE["id"]]})
        require("forwarded" not in exchange_segments(HOST, VM_PORT), "the revocation has not cut the connection")
        time.sleep(HANDSHAKE_TIMEOUT_SECONDS + 2)
        if not IS_CONTROL:
            print("the peer's SYN:", send_packet(HOST, "vm", INGRESS, TCP, VM_PORT, 443, SYN, (9000, 0)))
        rounds = []
        for _ in range(2 * HANDSHAKE_TIMEOUT_SECONDS + 2):
            rounds.append(exchange_segments(HOST, VM_PORT))
            time.sleep(1)
        print(f"the segments of the peer and the guest, once a second: {rounds}")
        resumed_count = rounds.count(["forwarded"] * 2)
        message = f"the revoked connection passed both ways in {resumed_count} of {len(rounds)} rounds"
        return [message] if resumed_count else []


run_case(list_violations)
