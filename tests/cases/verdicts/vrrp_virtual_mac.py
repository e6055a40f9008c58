#!/usr/bin/env python3
"""A VM with the source check can send from a VRRP virtual MAC."""

from driver.addresses import VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import EGRESS, build_frame
from driver.rules import EGRESS_RULE

VIRTUAL_MAC = bytes.fromhex("00005e000133")


def check_case():
    with DevCluster(host_count=1) as cluster:
        cluster.create_vm("router", "host-0", [EGRESS_RULE])
        cluster.call_api(
            "PUT",
            "/v1/vms/router",
            {
                "tenant": "acme",
                "policies": ["acme.router"],
                "mac": "02:00:00:00:00:02",
                "addresses": [VM_ADDRESS, "10.0.0.200"],
                "additional_macs": ["00:00:5e:00:01:33"],
            },
        )
        frame = build_frame(VM_ADDRESS, "224.0.0.18", 112, bytes(20))
        verdict = cluster.get_verdict("host-0", "router", frame[:6] + VIRTUAL_MAC + frame[12:], EGRESS)
    failures = [] if verdict == "forwarded" else ["a second MAC cannot be declared"]
    return bool(failures), "; ".join([*failures, f"advertisement {verdict}"])


run_case(check_case)
