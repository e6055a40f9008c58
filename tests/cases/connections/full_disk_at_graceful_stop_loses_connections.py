#!/usr/bin/env python3
"""A graceful stop with a full data directory deletes the intact connection tables in the runtime directory.

Trigger: the file system of the agent's data directory is full at SIGTERM, and has space again at the next start. The
runtime directory has space throughout.
Expected (docs/promises.md, Connections; docs/hypervisor.md, Restarts): the guest's TCP connection continues, as it does
after SIGKILL with the same full disk.
Got: the save fails, the agent removes its tables from the runtime directory all the same, and the connection is cut.
--control: the disk is not full.
"""

import contextlib
import os
import signal

from packet_driver import EGRESS_RULE, create_guest, create_peer, run_shell, start_configured_cluster
from packets_driver import (
    GUEST_ADDRESS,
    GUEST_MAC,
    IS_CONTROL,
    PEER_ADDRESS,
    PEER_MAC,
    create_listener,
    is_data_delivered,
    open_connection,
    require,
    run_check,
    start_node,
    stop_node,
    wait_for_gate,
)

HOST = "host-0"


def check():
    with start_configured_cluster() as cluster:
        directory, lost_signals = cluster.nodes[HOST]["data_directory"], []
        stop_node(cluster, HOST)
        run_shell(f"""mv {directory} {directory}.old; mkdir {directory}; mount -t tmpfs -o size=1m,mode=700 none {directory}
                      cp -a {directory}.old/. {directory}""")
        try:
            start_node(cluster, HOST)
            create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
            create_guest(cluster, "guest", HOST, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
            listener = create_listener("peer", PEER_ADDRESS, 443)
            for signal_number in (signal.SIGKILL, signal.SIGTERM):
                guest, peer = open_connection("guest", listener, timeout_s=4)
                require(is_data_delivered(peer, guest), "a permitted connection lost data")
                with open(f"{directory}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
                    while not IS_CONTROL:
                        filler.write(bytes(4096))
                stop_node(cluster, HOST, signal_number)
                os.remove(f"{directory}/filler")
                start_node(cluster, HOST)
                wait_for_gate(cluster, HOST, "guest")
                require(open_connection("guest", listener, timeout_s=4), "the port does not forward a new connection")
                lost_signals += [signal_number.name] * (not is_data_delivered(peer, guest))
        finally:
            run_shell(f"umount --lazy {directory}")
        return bool(lost_signals), f"stops that lost the connection, of SIGKILL and SIGTERM: {lost_signals}"


run_check(check)
