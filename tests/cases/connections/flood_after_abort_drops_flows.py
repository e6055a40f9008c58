#!/usr/bin/env python3
"""After a released migration is aborted, a flood drops permitted outbound UDP flows, although no rule has ever changed.

Trigger: a VM admits UDP to port 5000 from 11.0.0.0/8 and 99.0.0.0/8, and may send anywhere. It has 3,000 flows, which need several
chunks, when it is released to host-1 and the migration is aborted. Its table of 4,096 then evicts about 1,000,000 inbound flows.
The guest sends from port 5000 to 200 peers in 50.0.0.0/8, which no rule version has admitted.
Expected (P6; README: only after a rule change or a detachment): all 200 are forwarded.
Got: some are dropped as `connection_revoked`.
--control: the VM has 100 flows, which fit one chunk.
"""

import collections
import random
import socket
import struct

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import FORWARDED, VERDICT_NAMES, build_probe
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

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
        host, flow_count = "host-0", 100 if IS_CONTROL else 3000
        require(set(count_verdicts(host, INGRESS, [11], flow_count)) == {"forwarded"}, "no flow opened")
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        require(cluster.call_agent(host, "POST", "/v1/vms/vm/release", body) == 200, "the release failed")
        require(
            wait_until(lambda: cluster.send_probe("host-1", "vm", 1, EGRESS)[0] == FORWARDED, 10) is not None,
            "no handoff",
        )
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", body)
        cluster.wait_until_ready(timeout=40)
        require(set(count_verdicts(host, INGRESS, [11, 99], FLOOD_COUNT)) == {"forwarded"}, "the flood was dropped")
        verdicts = count_verdicts(host, EGRESS, [50], 200)
        return verdicts["forwarded"] < 200, f"the verdicts on 200 new outbound flows are {dict(verdicts)}"


run_case(check_case)
