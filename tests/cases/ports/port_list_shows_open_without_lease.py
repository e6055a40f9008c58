#!/usr/bin/env python3
"""`port list` shows a port as open while the host's lease has expired and the port drops every frame.

Trigger: every store node, relay and witness is paused for longer than the lease.
Expected (docs/hypervisor.md, Local API: "a `drop_reason` while one drops every frame"): `lease_expired`.
Got: `drop_reason` is null, which the table prints as `open`.
--control: no pause.
"""

import signal

from packet_driver import build_rule, create_guest, create_peer, run_local_command, start_configured_cluster, wait_until
from packets_driver import (
    GUEST_ADDRESS,
    GUEST_MAC,
    IS_CONTROL,
    PEER_ADDRESS,
    PEER_MAC,
    create_listener,
    get_local_status,
    open_connection,
    require,
    run_check,
)


def check():
    with start_configured_cluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [build_rule("echo", 7, "allow")], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener = create_listener("guest", GUEST_ADDRESS, 7)
        require(wait_until(lambda: open_connection("peer", listener)), "the guest does not answer at the start")
        paused_nodes = [] if IS_CONTROL else [node for node in cluster.nodes if node != "host-0"]
        for node in paused_nodes:
            cluster.signal_node(node, signal.SIGSTOP)
        require(
            IS_CONTROL or wait_until(lambda: get_local_status(cluster, "host-0")["lease_remaining_ms"] == 0),
            "the lease did not expire",
        )
        is_forwarding = open_connection("peer", listener) is not None
        drop_reason = run_local_command(cluster, "host-0", "port", "list")[0]["drop_reason"]
        for node in paused_nodes:
            cluster.signal_node(node, signal.SIGCONT)
        return (
            not is_forwarding and drop_reason is None,
            f"the port {'forwards' if is_forwarding else 'drops all'}, and its drop_reason is {drop_reason}",
        )


run_check(check)
