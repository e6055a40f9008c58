#!/usr/bin/env python3
"""A graceful restart of a staged migration's source loses connections, although the agent saved all of them.

Trigger: a migration is staged, and the source agent gets SIGTERM and is started again. The VM returns to the source.
  recent:      the connections were opened just before the SIGTERM. Nothing else happens.
  abort:       the orchestrator aborts the migration while the source agent is down for 1 s.
  target_down: the target agent is down during the source's restart.
Expected (docs/promises.md, Connections; docs/architecture.md, A live migration): the VM returns with its connections.
Got: the VM's new epoch does not match the saved table, and the peer's segments are dropped as no_matching_rule: those of
the last 100 ms in the first case, and all in the others.
--control: the same restarts without a migration.
"""

import signal
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection

SOURCE, TARGET = "host-0", "host-1"
CONNECTION_COUNT = 5


def open_connections(listener):
    connections = [open_connection("guest", listener, timeout_s=4) for _ in range(CONNECTION_COUNT)]
    require(all(connections), "a permitted connection did not open")
    for guest, _ in connections:
        guest.settimeout(1)
    return connections


def count_lost_connections(cluster, listener, case):
    connections = open_connections(listener)
    epoch = None if IS_CONTROL else cluster.call_api("POST", "/v1/vms/guest/migration", {"target": TARGET})["epoch"]
    time.sleep(0.33)
    if case == "recent":
        connections = open_connections(listener)
    if case == "target_down":
        cluster.stop_nodes(TARGET, signal_number=signal.SIGTERM)
    cluster.stop_nodes(SOURCE, signal_number=signal.SIGTERM)
    if case == "abort" and epoch:
        status, reply = cluster.send_request("POST", "/v1/vms/guest/migration/abort?wait=false", {"epoch": epoch})
        require(status in (200, 202), f"the abort returned {status}: {reply}")
    if case == "abort":
        time.sleep(1)
    cluster.start_nodes(SOURCE)
    if case == "target_down":
        time.sleep(1)
        cluster.start_nodes(TARGET)
    cluster.wait_for_gate(SOURCE, "guest")
    require(open_connection("guest", listener, timeout_s=4), "the port does not forward a new connection")
    lost_count = sum(not is_data_delivered(peer, guest) for guest, peer in connections)
    vm = cluster.call_api("GET", "/v1/vms/guest")
    if vm.get("migration") or vm.get("recovered_migration_epoch"):
        cluster.call_api("POST", "/v1/vms/guest/migration/abort", {"epoch": epoch})
    return lost_count


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", SOURCE, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener = create_listener("peer", PEER_ADDRESS, 443)
        lost_counts = {
            case: count_lost_connections(cluster, listener, case) for case in ("recent", "abort", "target_down")
        }
        return any(lost_counts.values()), f"lost connections, of {CONNECTION_COUNT} in each case: {lost_counts}"


run_case(check_case, has_bridge=True)
