#!/usr/bin/env python3
"""After a restore, a revoked connection passes through the table that its VM's earlier host has kept.

Trigger: after a backup, the guest opens a TCP connection on host-0, and the VM is cut over while the link between the hosts is cut. On host-1
its peer opens a TCP connection with the same ports, and a UDP flow. The backup is restored, which names host-0. The guest runs there again
and replies in the flow, and the ingress rule is removed with 200.
--place: the backup names host-1 instead, the guest's connection is on host-0 at the restore, the peer's is opened on host-1 after it, and the VM
is then placed on host-0.
Expected (Connections): host-0 drops the peer's packets. Got: they pass.
"""

import sys

from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, TCP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

SYN = 2
PORTS = (873, 2049)
UDP_PORT = 5000


def open_connection(host, origin, reverse):
    for direction, flags, numbers in [(origin, SYN, (0, 0)), (reverse, SYN | ACK, (0, 1)), (origin, ACK, (1, 1))]:
        require(send_packet(host, "vm", direction, TCP, *PORTS, flags, numbers) == "forwarded", "no connection opened")


def restore_backup(cluster, backup_file, host):
    cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
    cluster.wait_until_ready()
    is_open = wait_until(lambda: cluster.send_probe(host, "vm", UDP_PORT + 1, EGRESS)[1], 30) is not None
    require(is_open, f"the gate on {host} did not open")


def return_to_released_table(cluster):
    backup_file = cluster.take_backup("backup")
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
    cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
    open_connection("host-0", EGRESS, INGRESS)
    cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
    open_connection("host-1", INGRESS, EGRESS)
    require(cluster.is_forwarded("host-1", "vm", UDP_PORT), "no flow opened")
    restore_backup(cluster, backup_file, "host-0")
    cluster.send_probe("host-0", "vm", UDP_PORT, EGRESS)


def place_on_kept_table(cluster):
    cluster.migrate_vm("vm", "host-1")
    backup_file = cluster.take_backup("backup")
    cluster.migrate_vm("vm", "host-0")
    open_connection("host-0", EGRESS, INGRESS)
    restore_backup(cluster, backup_file, "host-1")
    open_connection("host-1", INGRESS, EGRESS)
    epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
    cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-0", "expected_epoch": epoch})


def list_violations():
    with Cluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        rules = [{**build_rule("tcp", PORTS[0]), "protocol": "tcp"}, build_rule("udp", UDP_PORT), EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules)
        (place_on_kept_table if "--place" in sys.argv else return_to_released_table)(cluster)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["tcp", "udp"]})
        verdict = send_packet("host-0", "vm", INGRESS, TCP, *PORTS, ACK, (1, 1))
        violations = [f"the peer's segment got {verdict}"] * (verdict != "connection_revoked")
        return violations + ["the peer's datagram was forwarded"] * cluster.is_forwarded("host-0", "vm", UDP_PORT)


run_case(list_violations)
