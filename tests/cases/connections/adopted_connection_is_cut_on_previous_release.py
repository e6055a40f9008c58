#!/usr/bin/env python3
"""During an upgrade, a live migration to an agent of release 0.4 cuts every adopted connection.

Trigger: host-0 runs this release, and host-1 still runs 0.4 ($EPOCHWALL_0_4_BINARY). host-0 adopts an outbound TCP connection, which the
egress rule allows. The VM migrates to host-1 without any fault or rule change.
Expected (docs/promises.md, Connections; docs/adoption.md: "It is cut when that rule goes, or when a `deny` matches it"): it continues.
Got: `connection_revoked` in both directions.
--control: both hosts run release 0.4.
"""

import os

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, TCP
from driver.namespaces import create_namespace, create_uplink
from driver.probes import send_packet
from driver.rules import EGRESS_RULE

PREVIOUS_HOSTS = ["host-0", "host-1"] if IS_CONTROL else ["host-1"]


class MixedCluster(Cluster):
    def build_command(self, node):
        binary, *arguments = super().build_command(node)
        return [os.environ["EPOCHWALL_0_4_BINARY"] if node in PREVIOUS_HOSTS else binary, *arguments]


def exchange_segments(host):
    return {send_packet(host, "vm", direction, TCP, 40000, 5432, ACK) for direction in (EGRESS, INGRESS)}


def list_violations():
    with MixedCluster(relay_count=0) as cluster:
        create_namespace("guest", "guest-tap", VM_MAC, [])
        create_uplink("uplink")
        cluster.create_vm("vm", "host-0", [EGRESS_RULE], mac=VM_MAC, addresses=[VM_ADDRESS])
        options = ["--tap", "guest-tap", "--uplink", "uplink", "--adopt-connections", "10m"]
        cluster.run_command("port", "attach", "vm", *options, "--data-directory", cluster.get_data_directory("host-0"))
        require(exchange_segments("host-0") == {"forwarded"}, "the connection was not adopted")
        violations = []
        for host in ("host-1", "host-0"):
            cluster.migrate_vm("vm", host)
            verdicts = exchange_segments(host)
            violations += [f"after the migration to {host}, the connection gets {verdicts}"] * (
                verdicts != {"forwarded"}
            )
        return violations


run_case(list_violations, has_bridge=True)
