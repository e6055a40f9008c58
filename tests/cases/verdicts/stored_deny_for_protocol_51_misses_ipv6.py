"""A `deny` for protocol 51 (AH) that release 0.2 stored lets IPv6 AH packets pass after the upgrade.

Trigger: under release 0.2, a policy gets a deny for protocol 51, before an allow for everything. All nodes are upgraded.
Expected (P5, docs/rules.md: "an omitted field matches anything"): an IPv4 and an IPv6 packet with AH are dropped, and UDP passes.
Got: the IPv6 packet with AH is forwarded.
`--control`: the rule and the packets have protocol 50 (ESP).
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
from driver.frames import build_frame
from driver.probes import VERDICT_NAMES
from driver.waiting import wait_until

DATAGRAM = struct.pack("!HHHH", 40000, 1000, 8, 0)
AUTHENTICATED_DATAGRAM = struct.pack("!BBHII12x", 17, 4, 0, 256, 1) + DATAGRAM
ADDRESSES = {"IPv4": ("203.0.113.9", "10.0.0.5"), "IPv6": ("2001:db8::9", "2001:db8::5")}


def get_verdict(family, protocol, payload):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(2)
        frame = build_frame(*ADDRESSES[family], protocol, payload)
        probe_socket.sendto(struct.pack("!QBB", 1, 0, 2) + b"vm" + frame, (get_address("host-0"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def check_promise():
    protocol = 50 if IS_CONTROL else 51
    cluster = Cluster(relay_count=0, host_count=1)
    current_binary, cluster.binary = cluster.binary, os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
    with cluster:
        rules = [
            {"id": "no-ipsec", "priority": 1, "direction": "ingress", "action": "deny", "protocol": protocol},
            {"id": "rest", "priority": 2, "direction": "ingress", "action": "allow-stateless"},
        ]
        cluster.create_vm("vm", "host-0", rules)
        nodes = ["host-0", *cluster.stores]
        cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM)
        cluster.binary = current_binary
        cluster.start_nodes(*nodes)
        cluster.wait_until_ready(timeout=40)
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", 1000), 30) is not None, "the gate is closed")
        require(get_verdict("IPv6", 17, DATAGRAM) == "forwarded", "IPv6 without the header is dropped")
        verdicts = {family: get_verdict(family, protocol, AUTHENTICATED_DATAGRAM) for family in ADDRESSES}
        return "forwarded" in verdicts.values(), f"the verdicts are {verdicts}"


run_case(check_promise)
