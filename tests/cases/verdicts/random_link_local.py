#!/usr/bin/env python3
"""A guest with an RFC 7217 link-local address can solicit a router and a DHCPv6 server, if and only if it is declared."""

from driver.addresses import VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import EGRESS, build_frame, build_udp_frame
from driver.rules import EGRESS_RULE

LINK_LOCAL_ADDRESS = "fe80::1234:5678:9abc:def0"
solicitation = bytearray(build_frame(LINK_LOCAL_ADDRESS, "ff02::2", 58, bytes([133]) + bytes(7)))
solicitation[21] = 255  # Hop limit.
FRAMES = {
    "router solicitation": bytes(solicitation),
    "DHCPv6 solicit": build_udp_frame(LINK_LOCAL_ADDRESS, "ff02::1:2", 546, 547),
}


def check_case():
    with DevCluster(host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [EGRESS_RULE])
        failures = []
        for declared, expected in (([LINK_LOCAL_ADDRESS], "forwarded"), ([], "spoofed_address")):
            addresses = [VM_ADDRESS, "2001:db8::/64", *declared]
            cluster.call_api("PATCH", "/v1/vms/web", {"mac": "02:00:00:00:00:02", "addresses": addresses})
            verdicts = {name: cluster.get_verdict("host-0", "web", frame, EGRESS) for name, frame in FRAMES.items()}
            failures += [
                f"{name} {verdict} with {declared=}" for name, verdict in verdicts.items() if verdict != expected
            ]
    return bool(failures), "; ".join(
        [*failures, f"{len(failures)} of {2 * len(FRAMES)} solicitations had a wrong verdict"]
    )


run_case(check_case)
