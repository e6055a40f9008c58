#!/usr/bin/env python3
"""While the first of two name servers is down, no node can open a link to a name.

Each lookup then takes the resolver's default timeout of 5 s, and counts against the link's handshake timeout, which is 5 s too.

Trigger: the servers have DNS names, as in docs/operations.md. The first name server stops answering; the second works, and so does
every other program. The relays are then restarted one after the other, and a rule is changed.
--agent: the host's agent is restarted instead.
--store: one follower is restarted, and then the other, each given 20 s to rejoin.
Expected (Recovery, Progress, P6): each node reconnects, a few seconds later than usual. The change is acknowledged, and the host forwards.
Got: no node reconnects until the name server returns.
--control: the second name server stops instead, so lookups are fast.
"""

import signal
import socket
import sys
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.named_cluster import DOMAIN, NAME_SERVERS, NamedCluster, start_name_servers
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import wait_until

RECONNECTION_SECONDS, CHANGE_TIMEOUT_MS, RECOVERY_TIMEOUT = 20, 20_000, 30


def check_reconnection():
    failed_servers = start_name_servers()
    with NamedCluster(host_count=1, relay_count=2, witness_count=3) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        leader = cluster.find_leader()
        followers = [store for store in cluster.stores if store != leader]
        failed_servers.add(NAME_SERVERS[1 if IS_CONTROL else 0])
        require(socket.gethostbyname(f"{leader}.{DOMAIN}") == get_address(leader), "the resolver does not fail over")
        for node in ["host-0"] if "--agent" in sys.argv else followers if "--store" in sys.argv else cluster.relays:
            cluster.stop_nodes(node, signal_number=signal.SIGTERM)
            cluster.start_nodes(node)
            time.sleep(RECONNECTION_SECONDS)
        cluster.forget_connections()
        path, body = (
            f"/v1/policies/acme.vm?timeout_ms={CHANGE_TIMEOUT_MS}",
            {"rules": [ALLOW_RULE, build_rule("other", 2000)]},
        )
        status, _ = cluster.send_request("PUT", path, body, store=leader)
        violations = [] if status == 200 else [f"the rule change returned {status}"]
        time.sleep(cluster.lease)
        if wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), RECOVERY_TIMEOUT) is None:
            violations.append(f"host-0 forwards nothing for {RECOVERY_TIMEOUT} s after the change")
        return violations


run_case(check_reconnection)
