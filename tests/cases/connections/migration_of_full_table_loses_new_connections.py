#!/usr/bin/env python3
"""A migration between healthy hosts loses the connections that replaced expired entries of a full table during the pre-copy.

Trigger: the table is full of idle established connections (--max-connections 64, --tcp-established-timeout-seconds 17). The
migration is staged. The old entries expire, the VM opens new connections in their place, and the VM is cut over.
Expected (docs/promises.md, Connections): every new connection survives.
Got: the target's copies of the expired entries live up to an eighth longer and cannot be evicted, so it rejects the new
records. The source does not send them again, the cutover returns 200, and the peer's segments get no_matching_rule.
--control: the migration is staged after the new connections are opened.
"""

import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_handshake, build_tcp_frame
from driver.rules import EGRESS_RULE

MAX_CONNECTIONS, TIMEOUT_S, INTERVAL_S = 64, 17, 0.04


def check_case():
    arguments = [
        f"--agent-argument=--max-connections={MAX_CONNECTIONS}",
        f"--agent-argument=--tcp-established-timeout-seconds={TIMEOUT_S}",
    ]
    with DevCluster(*arguments) as cluster:
        cluster.create_vm("web", "host-0", [EGRESS_RULE])

        def open_connections(ports):
            opened_ports = []
            for port in ports:
                handshake = build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, port, 443, EGRESS)
                opened_ports += [port] * (
                    set(cluster.get_verdicts("host-0", "web", handshake, window_size=1)) == {"forwarded"}
                )
                time.sleep(INTERVAL_S)
            return opened_ports

        def stage_migration():
            return cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]

        first_expiry = time.monotonic() + TIMEOUT_S
        require(
            len(open_connections(range(10000, 10000 + MAX_CONNECTIONS))) == MAX_CONNECTIONS, "the table did not fill"
        )
        time.sleep(first_expiry - time.monotonic() - 2)
        epoch = None if IS_CONTROL else stage_migration()
        time.sleep(first_expiry - time.monotonic())
        new_ports = open_connections(range(20000, 20000 + 2 * MAX_CONNECTIONS))
        require(new_ports, "no new connection opened on the source")
        epoch = epoch or stage_migration()
        time.sleep(0.5)
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        segments = [
            (build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, port, ACK, 5001, 1001), INGRESS) for port in new_ports
        ]
        lost_count = sum(verdict != "forwarded" for verdict in cluster.get_verdicts("host-1", "web", segments))
        return lost_count > 0, f"the migration lost {lost_count} of {len(new_ports)} connections"


run_case(check_case, has_bridge=True)
