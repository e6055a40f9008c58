#!/usr/bin/env python3
"""A guest with an RFC 7217 link-local address can solicit a router and a DHCPv6 server."""

from packet_driver import *

LINK_LOCAL_ADDRESS = "fe80::1234:5678:9abc:def0"
solicitation = bytearray(build_frame(LINK_LOCAL_ADDRESS, "ff02::2", 58, bytes([133]) + bytes(7)))
solicitation[21] = 255  # Hop limit.
FRAMES = {
    "router solicitation": bytes(solicitation),
    "DHCPv6 solicit": build_udp_frame(LINK_LOCAL_ADDRESS, "ff02::1:2", 546, 547),
}

with start_cluster(host_count=1) as cluster:
    cluster.create_vm("web", "host-0", [EGRESS_RULE])
    cluster.call_api(
        "PUT",
        "/v1/vms/web",
        {
            "tenant": "acme",
            "policies": ["acme.web"],
            "mac": "02:00:00:00:00:02",
            "addresses": [VM_ADDRESS, "2001:db8::/64"],
        },
    )
    verdicts = {name: get_verdict(cluster, "host-0", "web", frame, EGRESS) for name, frame in FRAMES.items()}
failures = [f"{name} {verdict}" for name, verdict in verdicts.items() if verdict != "forwarded"]
report_result(failures, f"{len(FRAMES) - len(failures)} of {len(FRAMES)} solicitations forwarded")
