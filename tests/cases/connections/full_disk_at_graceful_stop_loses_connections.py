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

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection

HOST = "host-0"


def check_case():
    with DevCluster() as cluster:
        directory, lost_signals = cluster.nodes[HOST]["data_directory"], []
        cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
        run_shell(f"""mv {directory} {directory}.old; mkdir {directory}; mount -t tmpfs -o size=1m,mode=700 none {directory}
                      cp -a {directory}.old/. {directory}""")
        try:
            cluster.start_nodes(HOST)
            create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
            create_guest(cluster, "guest", HOST, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
            listener = create_listener("peer", PEER_ADDRESS, 443)
            for signal_number in (signal.SIGKILL, signal.SIGTERM):
                guest, peer = open_connection("guest", listener, timeout_s=4)
                require(is_data_delivered(peer, guest), "a permitted connection lost data")
                with open(f"{directory}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
                    while not IS_CONTROL:
                        filler.write(bytes(4096))
                cluster.stop_nodes(HOST, signal_number=signal_number)
                os.remove(f"{directory}/filler")
                cluster.start_nodes(HOST)
                cluster.wait_for_gate(HOST, "guest")
                require(open_connection("guest", listener, timeout_s=4), "the port does not forward a new connection")
                lost_signals += [signal_number.name] * (not is_data_delivered(peer, guest))
        finally:
            run_shell(f"umount --lazy {directory}")
        return bool(lost_signals), f"stops that lost the connection, of SIGKILL and SIGTERM: {lost_signals}"


run_case(check_case, has_bridge=True)
