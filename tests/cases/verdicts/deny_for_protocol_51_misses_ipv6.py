#!/usr/bin/env python3
"""NA11: a `deny` for protocol 51 (AH) without an address is accepted without a warning, and lets IPv6 AH packets pass.

Trigger: `policy apply` of a deny for protocol 51, before an allow for everything. An IPv4 and an IPv6 packet with AH arrive.
Expected (P5, docs/rules.md: "an omitted field matches anything"): both are dropped, or the rule is refused.
Got: the IPv4 packet is denied, and the IPv6 packet is forwarded.
--control: the rule and the packets have protocol 50 (ESP).
"""

import json
import socket
import struct

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import build_frame
from driver.probes import VERDICT_NAMES

PROTOCOL = 50 if IS_CONTROL else 51
AUTHENTICATED_DATAGRAM = struct.pack("!BBHII12xHHHH", 17, 4, 0, 256, 1, 40000, 1000, 8, 0)


def get_verdict(source, destination):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(2)
        frame = build_frame(source, destination, PROTOCOL, AUTHENTICATED_DATAGRAM)
        probe_socket.sendto(struct.pack("!QBB", 1, 0, 2) + b"vm" + frame, (get_address("host-0"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def list_violations():
    with Cluster(store_count=1, relay_count=0, host_count=1, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [])
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(
            json.dumps(
                [
                    {"id": "no-ipsec", "priority": 1, "direction": "ingress", "action": "deny", "protocol": PROTOCOL},
                    {"id": "rest", "priority": 2, "direction": "ingress", "action": "allow-stateless"},
                ]
            )
        )
        result = cluster.run_cli("policy", "apply", "acme.vm", rule_file, timeout=60)
        print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
        if result.returncode:
            require("protocol" in result.stderr, "policy apply failed for another reason")
            return []
        verdicts = {"IPv4": get_verdict("203.0.113.9", "10.0.0.5"), "IPv6": get_verdict("2001:db8::9", "2001:db8::5")}
        print(verdicts)
        return [f"the {family} packet was forwarded" for family, verdict in verdicts.items() if verdict == "forwarded"]


run_case(list_violations)
