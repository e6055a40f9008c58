#!/usr/bin/env python3
"""An operator's deny-all policy stops UDP between the DHCP ports of a VM and an address outside its subnet."""

from driver.addresses import VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import EGRESS, INGRESS, build_udp_frame

VM_ADDRESS_V6, PAYLOAD = "2001:db8::5", b"not a DHCP message" * 70
CASES = {
    "IPv4 egress": (build_udp_frame(VM_ADDRESS, "203.0.113.9", 68, 67, PAYLOAD), EGRESS),
    "IPv4 ingress": (build_udp_frame("203.0.113.9", VM_ADDRESS, 67, 68, PAYLOAD), INGRESS),
    "IPv6 egress": (build_udp_frame(VM_ADDRESS_V6, "2001:db8:9::9", 546, 547, PAYLOAD), EGRESS),
    "IPv6 ingress": (build_udp_frame("2001:db8:9::9", VM_ADDRESS_V6, 547, 546, PAYLOAD), INGRESS),
}


def check_case():
    with DevCluster(host_count=1) as cluster:
        rules = [
            {"id": direction, "priority": 0, "direction": direction, "action": "deny"}
            for direction in ("ingress", "egress")
        ]
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": rules})
        cluster.call_api(
            "PUT",
            "/v1/vms/web",
            {
                "tenant": "acme",
                "policies": [],
                "operator_policies": ["quarantine"],
                "mac": "02:00:00:00:00:02",
                "addresses": [VM_ADDRESS, VM_ADDRESS_V6],
            },
        )
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
        failures = [
            f"{name} forwarded"
            for name, packet in CASES.items()
            if cluster.is_frame_forwarded("host-0", "web", *packet)
        ]
        query = f"direction=egress&protocol=udp&source={VM_ADDRESS}&destination=203.0.113.9&source_port=68&destination_port=67"
        print("explain for IPv4 egress:", cluster.call_api("GET", f"/v1/vms/web/explain?{query}")["verdict"])
    return bool(failures), "; ".join([*failures, f"{len(failures)} of {len(CASES)} denied datagrams forwarded"])


run_case(check_case)
