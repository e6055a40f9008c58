"""A DHCPv6 reply is exempt only if its source port is 547, so a guest gets no lease from a server that uses another.

Trigger: the rules allow all egress. The guest sends a Solicit to ff02::1:2. A server on the link answers with a well-formed
Advertise to the guest's link-local address and port 546, from port 47000. WIDE's dhcp6s answers from such a port.
Expected (docs/packets.md, Control protocols: "Requests and replies to link scope"): forwarded. Got: no_matching_rule.
--control: the source port is 547.
"""

import struct

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import EGRESS, build_udp_frame
from driver.rules import EGRESS_RULE

GUEST_MAC, SERVER_MAC = bytes.fromhex("525400000005"), bytes.fromhex("525400000009")
GUEST, SERVER = "fe80::5054:ff:fe00:5", "fe80::5054:ff:fe00:9"
SOLICIT, ADVERTISE, CLIENT_ID, SERVER_ID = 1, 2, 1, 2
TRANSACTION_ID = b"\x12\x34\x56"


def build_identifier(option, mac):
    return struct.pack("!HHHH", option, 10, 3, 1) + mac


def list_violations():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/vms/vm", {"mac": GUEST_MAC.hex(":"), "addresses": ["2001:db8::5"]})
        body = TRANSACTION_ID + build_identifier(CLIENT_ID, GUEST_MAC)
        solicit = build_udp_frame(GUEST, "ff02::1:2", 546, 547, bytes([SOLICIT]) + body)
        verdict = cluster.get_verdict("host-0", "vm", bytes.fromhex("333300010002") + GUEST_MAC + solicit[12:], EGRESS)
        require(verdict == "forwarded", f"the Solicit got {verdict}")
        source_port = 547 if IS_CONTROL else 47000
        message = bytes([ADVERTISE]) + body + build_identifier(SERVER_ID, SERVER_MAC)
        advertise = build_udp_frame(SERVER, GUEST, source_port, 546, message)
        verdict = cluster.get_verdict("host-0", "vm", GUEST_MAC + SERVER_MAC + advertise[12:])
        return [f"the Advertise from port {source_port} got {verdict}; expected forwarded"] * (verdict != "forwarded")


run_case(list_violations)
