#!/usr/bin/env python3
"""`port list` shows a port as open while the host's lease has expired and the port drops every frame.

Trigger: every store node, relay and witness is paused for longer than the lease.
Expected (docs/hypervisor.md, Local API: "a `drop_reason` while one drops every frame"): `lease_expired`.
Got: `drop_reason` is null, which the table prints as `open`.
--control: no pause.
"""

import signal

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer
from driver.rules import build_rule
from driver.sockets import create_listener, open_connection
from driver.waiting import poll_condition


def check_case():
    with DevCluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(
            cluster, "guest", "host-0", [build_rule("echo", 7, protocol="tcp")], GUEST_MAC, [f"{GUEST_ADDRESS}/24"]
        )
        listener = create_listener("guest", GUEST_ADDRESS, 7)
        require(poll_condition(lambda: open_connection("peer", listener)), "the guest does not answer at the start")
        paused_nodes = [] if IS_CONTROL else [node for node in cluster.nodes if node != "host-0"]
        for node in paused_nodes:
            cluster.signal_nodes(signal.SIGSTOP, node)
        require(
            IS_CONTROL or poll_condition(lambda: cluster.get_local_status("host-0")["lease_remaining_ms"] == 0),
            "the lease did not expire",
        )
        is_forwarding = open_connection("peer", listener) is not None
        drop_reason = cluster.run_local_command("host-0", "port", "list")[0]["drop_reason"]
        for node in paused_nodes:
            cluster.signal_nodes(signal.SIGCONT, node)
        return (
            not is_forwarding and drop_reason is None,
            f"the port {'forwards' if is_forwarding else 'drops all'}, and its drop_reason is {drop_reason}",
        )


run_case(check_case, has_bridge=True)
