"""A stored ingress `deny` for protocol 51 (AH) drops the VM's outbound IPv6 AH packets, although egress allows everything.

Trigger: release 0.2 stores the ingress deny. After the upgrade a peer opens a UDP flow without AH, and the VM replies with AH.
Expected (docs/packets.md; docs/rules.md): an ingress rule does not drop an egress packet of a connection that the rules permit.
Got: `denied_by_rule`.
`--control`: the peer sends nothing first. The same egress packet then passes.
Needs $EPOCHWALL_PREVIOUS_BINARY.
"""

import os
import signal
import socket
import struct

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_frame
from driver.probes import VERDICT_NAMES
from driver.waiting import wait_until

PEER_ADDRESS, VM_ADDRESS = "2001:db8::9", "2001:db8::5"
REQUEST = build_frame(PEER_ADDRESS, VM_ADDRESS, 17, struct.pack("!HHHH", 40000, 1000, 8, 0))
REPLY = build_frame(VM_ADDRESS, PEER_ADDRESS, 51, struct.pack("!BBHII12xHHHH", 17, 4, 0, 256, 1, 1000, 40000, 8, 0))


def get_verdict(direction, frame):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(2)
        probe_socket.sendto(struct.pack("!QBB", 1, direction, 2) + b"vm" + frame, (get_address("host-0"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def check_promise():
    cluster = Cluster(relay_count=0, host_count=1)
    current_binary, cluster.binary = cluster.binary, os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
    with cluster:
        rules = [
            {"id": "no-ipsec", "priority": 1, "direction": "ingress", "action": "deny", "protocol": 51},
            {"id": "inbound", "priority": 2, "direction": "ingress", "action": "allow"},
            {"id": "outbound", "priority": 2, "direction": "egress", "action": "allow"},
        ]
        cluster.create_vm("vm", "host-0", rules)
        nodes = ["host-0", *cluster.stores]
        cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM)
        cluster.binary = current_binary
        cluster.start_nodes(*nodes)
        cluster.wait_until_ready(timeout=40)
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", 1000), 30) is not None, "the gate is closed")
        require(IS_CONTROL or get_verdict(INGRESS, REQUEST) == "forwarded", "the request without AH is dropped")
        verdict = get_verdict(EGRESS, REPLY)
        return verdict != "forwarded", f"the verdict of the egress packet is {verdict}"


run_case(check_promise)
