#!/usr/bin/env python3
"""The entry of an outbound TCP connection admits a new inbound connection with the same ports.

Trigger: the rules allow only egress. The guest connects from port 873 to port 2049 of a peer. Both sockets end without a FIN or
RST, as in a hard reset of the guest. The guest then listens on port 873, and the peer connects to it from port 2049.
Expected (P5): the peer's SYN is dropped, because no rule allows ingress.
Got: the connection opens and carries data in both directions.
--revoke: an ingress rule allows port 873 until the connection is open, and is then removed with 200.
Expected (Connections): the connection is cut. Got: it still carries data.
--control: the guest opens no outbound connection.
"""

import socket
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_bridge, create_peer
from driver.rules import EGRESS_RULE, build_rule
from driver.sockets import create_listener, is_data_delivered, open_connection

GUEST_PORT, PEER_PORT = 873, 2049
TCP_REPAIR = 19
IS_REVOCATION = "--revoke" in sys.argv


def create_stale_entry():
    with create_listener("peer", PEER_ADDRESS, PEER_PORT) as listener:
        sockets = open_connection("vm", listener, GUEST_PORT, timeout_s=5)
    require(sockets and is_data_delivered(*sockets), "the permitted outbound connection carried no data")
    time.sleep(0.3)
    for connection in sockets:
        # A socket in repair mode closes without sending a segment.
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        connection.close()


def list_violations():
    create_bridge()
    with DevCluster(host_count=1, relay_count=1) as cluster:
        rules = [EGRESS_RULE] + [build_rule("inbound", GUEST_PORT, protocol="tcp")] * IS_REVOCATION
        create_guest(cluster, "vm", "host-0", rules, GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        if not IS_CONTROL:
            create_stale_entry()
        sockets = open_connection("peer", create_listener("vm", GUEST_ADDRESS, GUEST_PORT), PEER_PORT, timeout_s=3)
        if IS_REVOCATION:
            require(sockets and is_data_delivered(*sockets), "the permitted inbound connection carried no data")
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["inbound"]})
        if sockets and is_data_delivered(*sockets) and is_data_delivered(*reversed(sockets)):
            return [f"an inbound connection to port {GUEST_PORT} carries data without an ingress rule; expected a drop"]
        return []


run_case(list_violations)
