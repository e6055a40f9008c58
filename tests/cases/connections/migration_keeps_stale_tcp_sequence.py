#!/usr/bin/env python3
"""A migrated TCP entry keeps the sequence number of the staging, so the target ignores the peer's valid RST.

Trigger: the guest opens 32 connections, the migration is staged, the connections receive data during the pre-copy, and the
VM is cut over. The peer then resets each idle connection. Both ends are Linux stacks; --max-connections is 32.
Expected (docs/packets.md, Connections): each RST has the sequence number that the VM expects, so it closes its entry. A new
SYN is judged afresh, and a closed entry can be replaced.
Got: every entry stays established for 5 days. Inbound connections that no rule allows reach the guest, and a permitted
connection is dropped as table_full although the guest has no open connection.
--control: the data is received before the staging.
"""

import select
import time

from driver.addresses import GUEST_ADDRESS, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_mobile_guest
from driver.namespaces import create_peer
from driver.rules import EGRESS_RULE
from driver.sockets import abort_connection, create_listener, is_data_delivered, open_connection

CONNECTION_COUNT = 32


def receive_data(connections):
    require(all(is_data_delivered(peer, guest) for guest, peer in connections), "a permitted connection lost data")
    # Longer than a delayed ACK and than the copy interval of 100 ms.
    time.sleep(0.5)


def check_case():
    with DevCluster(f"--agent-argument=--max-connections={CONNECTION_COUNT}") as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_mobile_guest(cluster, "guest", ["host-0", "host-1"], [EGRESS_RULE])
        listener, ports = create_listener("peer", PEER_ADDRESS, 443), range(20000, 20000 + CONNECTION_COUNT)
        connections = [open_connection("guest", listener, port) for port in ports]
        require(all(connections), "a permitted connection did not open")
        if IS_CONTROL:
            receive_data(connections)
        epoch = cluster.call_api("POST", "/v1/vms/guest/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            receive_data(connections)
        cluster.call_api("POST", "/v1/vms/guest/migration/cutover", {"epoch": epoch})
        for guest, peer in connections:
            abort_connection(peer)
            poller = select.poll()
            poller.register(guest, select.POLLHUP)
            require(poller.poll(2000), "the guest's kernel did not accept the RST")
            guest.close()
        accepted_count = 0
        for port in ports[:10]:
            with create_listener("guest", GUEST_ADDRESS, port) as guest_listener:
                connection = open_connection("peer", guest_listener, 443, timeout_s=0.3)
                connections.append(connection)
                accepted_count += connection is not None
        is_opened = open_connection("guest", listener, 30000, timeout_s=3) is not None
        return accepted_count > 0 or not is_opened, (
            f"{accepted_count} of 10 denied inbound connections were accepted; a new permitted connection opened: {is_opened}"
        )


run_case(check_case, has_bridge=True)
