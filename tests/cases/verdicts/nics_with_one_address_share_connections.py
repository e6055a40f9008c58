#!/usr/bin/env python3
"""NA7: a connection that is opened on one NIC admits packets on another NIC with the same address.

Trigger: a VM has two NICs with the address 10.0.0.5, on separate networks and real ports. Its rules allow only egress. The guest
sends a datagram to 10.0.0.9:53 on the first network. A different machine, 10.0.0.9 of the second network, then sends to it.
Expected (P5): the second machine's datagram is dropped, or the API refuses the specification.
Got: the guest receives it on the second NIC, although no rule allows ingress and it never sent to that machine.
--control: the guest sends nothing on the first network. Needs root.
"""

import socket

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_bridge, create_namespace, create_peer, create_socket
from driver.rules import EGRESS_RULE

GUEST, PEER = ("10.0.0.5", 40000), ("10.0.0.9", 53)
SECOND_MAC = "52:54:00:00:01:05"


def bind_socket(namespace, address):
    bound_socket = create_socket(namespace, socket.SOCK_DGRAM)
    bound_socket.bind(address)
    return bound_socket


def is_delivered(sender, receiver):
    sender.sendto(b"data", receiver.getsockname())
    try:
        return receiver.recv(64) == b"data"
    except TimeoutError:
        return False


def list_violations():
    create_bridge()
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_guest(cluster, "vm", "host-0", [EGRESS_RULE], "52:54:00:00:00:05", ["10.0.0.5/24"])
        create_peer("peer", "52:54:00:00:00:09", ["10.0.0.9/24"])
        status, reply = cluster.send_request(
            "PATCH", "/v1/vms/vm", {"additional_nics": [{"id": "second", "mac": SECOND_MAC, "addresses": ["10.0.0.5"]}]}
        )
        print("second NIC:", status, reply)
        if 400 <= status < 500:
            return []
        create_namespace("second", "second-tap", SECOND_MAC, ["10.0.0.5/24"])
        create_namespace("other", "second-up", "52:54:00:00:01:09", ["10.0.0.9/24"])
        cluster.run_local_command(
            "host-0", "port", "attach", "vm", "--nic", "second", "--tap", "second-tap", "--uplink", "second-up"
        )
        first_nic, second_nic, peer, other = [
            bind_socket(*arguments) for arguments in [("vm", GUEST), ("second", GUEST), ("peer", PEER), ("other", PEER)]
        ]
        require(not is_delivered(other, second_nic), "ingress passed before any connection")
        require(IS_CONTROL or is_delivered(first_nic, peer), "the permitted datagram did not arrive")
        return ["the second network's datagram reached the guest without a rule"] * is_delivered(other, second_nic)


run_case(list_violations)
