#!/usr/bin/env python3
"""A TCP connection that reuses the ports of one whose end the port has missed gets no flow record.

Trigger: both ends lose an established connection without a FIN or RST, as when a guest is reset and its client times out meanwhile.
Within the entry's 5 days, the client connects again from the same port, as NFS clients and load balancers do.
Expected (docs/flow-logs.md, What is logged): a connection that a rule with `log` decides has one `new` record.
Got: five connections, each with its own handshake and data, have one record in all.
--control: each connection ends with a RST.
"""

import json
import socket
import time
from pathlib import Path

from driver.addresses import GUEST_ADDRESS, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer
from driver.plugged_guests import create_plugged_guest
from driver.rules import ECHO_RULE, build_rule
from driver.sockets import abort_connection, create_listener, is_data_delivered, open_connection

LOG_PATH, SERVER_PORT, CLIENT_PORT, CONNECTION_COUNT, TCP_REPAIR = Path("/run/flows.jsonl"), 2049, 900, 5, 19


def check_case():
    with DevCluster(f"--agent-argument=--flow-log-file={LOG_PATH}", host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        rules = [ECHO_RULE, build_rule("service", SERVER_PORT, protocol="tcp", log=True)]
        create_plugged_guest(cluster, "guest", "tap0", rules=rules)
        listener = create_listener("guest", GUEST_ADDRESS, SERVER_PORT)
        for _ in range(CONNECTION_COUNT):
            sockets = open_connection("client", listener, CLIENT_PORT, timeout_s=5)
            require(sockets and is_data_delivered(*sockets), "a permitted connection has failed")
            time.sleep(0.3)
            for connection in reversed(sockets):
                # A socket in repair mode closes without a segment.
                connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, not IS_CONTROL)
                abort_connection(connection)
            time.sleep(1)
        records = map(json.loads, LOG_PATH.read_text().splitlines())
        record_count = sum(record["event"] == "new" and record["source_port"] == CLIENT_PORT for record in records)
        return record_count != CONNECTION_COUNT, f"{CONNECTION_COUNT} connections have {record_count} `new` records"


run_case(check_case, has_bridge=True)
