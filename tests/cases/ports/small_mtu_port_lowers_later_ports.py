#!/usr/bin/env python3
"""One port with a small `--mtu` lowers the MTU of its Linux bridge, and of every port that is plugged later.

Trigger: on a network with MTU 1500, one VM is plugged with `--mtu 1400`. Another is plugged without the option, and the first is unplugged.
Expected (docs/hypervisor.md, Ports and Port state): `--mtu` is that of one NIC's TAP and pair, and a port that loses large frames is `lossy`.
So the second VM's full-size frames pass, or its state says that they do not. A refusal or a warning for the first port also counts.
Got: the second port has MTU 1400, and keeps the bridge at 1400. It loses every full-size datagram in both directions, in the state `open`.
--control: the first port has the default MTU.
"""

import json
import socket
import subprocess
import time

from driver.addresses import GUEST_ADDRESS, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import create_peer, create_socket, run_shell
from driver.plugged_guests import HOST, count_datagrams, create_plugged_guest, get_port_state, plug_port
from driver.rules import ALLOW_RULE, ALLOWED_PORT, ECHO_RULE, EGRESS_RULE

DATAGRAM_COUNT, FULL_PAYLOAD_SIZE = 10, 1472


def count_delivered_datagrams(source, destination, address):
    with create_socket(source, socket.SOCK_DGRAM) as sender, create_socket(destination, socket.SOCK_DGRAM) as receiver:
        receiver.bind((address, ALLOWED_PORT))
        for _ in range(DATAGRAM_COUNT):
            sender.sendto(bytes(FULL_PAYLOAD_SIZE), (address, ALLOWED_PORT))
            time.sleep(0.02)
        return count_datagrams(receiver)


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        cluster.create_vm("tunnel", HOST, [], mac="52:54:00:00:00:06", addresses=["10.0.0.6"])
        try:
            warnings = plug_port(cluster, "tunnel", "tap1", *([] if IS_CONTROL else ["--mtu", 1400]))["warnings"]
        except subprocess.CalledProcessError as error:
            if error.returncode != 4:
                raise
            return False, "`port plug` has refused the MTU"
        if warnings:
            return False, f"`port plug` has warned: {warnings}"
        create_plugged_guest(cluster, "guest", "tap0", rules=[ECHO_RULE, ALLOW_RULE, EGRESS_RULE])
        cluster.run_local_command(HOST, "port", "unplug", "tunnel")
        counts = [
            count_delivered_datagrams("client", "guest", GUEST_ADDRESS),
            count_delivered_datagrams("guest", "client", PEER_ADDRESS),
        ]
        state, bridge_mtu = get_port_state(cluster, "guest"), json.loads(run_shell("ip -json link show br0"))[0]["mtu"]
        summary = (
            f"{counts} of {DATAGRAM_COUNT} ingress and egress datagrams passed; state {state}, bridge MTU {bridge_mtu}"
        )
        return min(counts) < DATAGRAM_COUNT and state == "open", summary


run_case(check_case, has_bridge=True)
