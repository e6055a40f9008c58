#!/usr/bin/env python3
"""After a reload or a migration, a flood drops permitted outbound UDP flows, although no rule has ever changed.

Trigger: a VM admits UDP to port 5000 from 11.0.0.0/8 and 99.0.0.0/8, and may send anywhere. It has 100 connections when its
agent is reloaded. Its table of 4,096 then evicts about 1,000,000 inbound flows. The guest sends from port 5000 to 200 peers in
50.0.0.0/8, which no rule version has admitted.
Expected (P6; README: only if the evicted flows' rule is removed): all 200 are forwarded.
Got: some are dropped as `connection_revoked`.
--control: no reload. In place of the reload: --migrate, or --detach, which detaches a policy that has only a TCP rule.
"""

import collections
import random
import socket
import struct
import sys

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import VERDICT_NAMES, build_probe
from driver.rules import EGRESS_RULE, build_rule

VM_PORT, FLOOD_COUNT, WINDOW_SIZE = 5000, 1_000_000, 100
GENERATOR = random.Random(1)


class SmallTableCluster(Cluster):
    def build_command(self, node):
        return super().build_command(node) + (["--max-connections", "4096"] if node.startswith("host") else [])


def count_verdicts(host, direction, first_octets, count):
    probe, verdicts = bytearray(build_probe(1, "vm", direction, VM_PORT, 0)), collections.Counter()
    address_offset, port_offset = (-16, -8) if direction == INGRESS else (-12, -6)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.connect((get_address(host), CLIENT_PORT))
        probe_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 5, 0))
        for window in range(count // WINDOW_SIZE):
            prefix = first_octets[window % len(first_octets)] << 24
            for _ in range(WINDOW_SIZE):
                struct.pack_into("!I", probe, address_offset, prefix | GENERATOR.getrandbits(24))
                struct.pack_into("!H", probe, port_offset, 32768 + GENERATOR.getrandbits(14))
                probe_socket.send(probe)
            verdicts.update(VERDICT_NAMES[probe_socket.recv(64)[8]] for _ in range(WINDOW_SIZE))
    return verdicts


def check_case():
    with SmallTableCluster(relay_count=0) as cluster:
        rules = [{**build_rule(f"clients-{octet}", VM_PORT), "source": f"{octet}.0.0.0/8"} for octet in (11, 99)]
        cluster.create_vm("vm", "host-0", [*rules, EGRESS_RULE])
        cluster.call_api("PUT", "/v1/policies/acme.ssh", {"rules": [{**build_rule("ssh", 22), "protocol": "tcp"}]})
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm", "acme.ssh"]})
        host = "host-0"
        require(set(count_verdicts(host, INGRESS, [11], 100)) == {"forwarded"}, "no flow opened")
        if IS_CONTROL:
            pass
        elif "--migrate" in sys.argv:
            host = "host-1"
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        elif "--detach" in sys.argv:
            cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm"]})
        else:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(host))
        cluster.wait_until_ready(timeout=40)
        require(set(count_verdicts(host, INGRESS, [11, 99], FLOOD_COUNT)) == {"forwarded"}, "the flood was dropped")
        verdicts = count_verdicts(host, EGRESS, [50], 200)
        return verdicts["forwarded"] < 200, f"the verdicts on 200 new outbound flows are {dict(verdicts)}"


run_case(check_case)
