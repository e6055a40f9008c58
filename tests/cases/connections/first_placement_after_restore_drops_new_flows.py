#!/usr/bin/env python3
"""A VM's first placement after a restore has a loss, because its host once ran a VM with that id in the lost history.

Trigger: the backup has an unplaced VM. It is placed on host-0, cut over to host-1 while its table cannot follow, and deleted.
The backup is restored, and the VM is placed on host-0. --control: the table reaches host-1.
Expected (P6, docs/packets.md): a placement causes no gap. Got: a new UDP flow gets `connection_revoked`.
"""

import sys

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule

PORT = 5000


def list_violations():
    with Cluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [build_rule("udp", PORT)]})
        cluster.call_api("PUT", "/v1/vms/vm", {"tenant": "acme", "policies": ["acme.vm"]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-0"})
        cluster.send_probe("host-0", "vm", PORT, remote_port=1)
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if "--control" not in sys.argv:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("DELETE", "/v1/vms/vm")
        cluster.block_links([])
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-0"})
        verdict = cluster.send_probe("host-0", "vm", PORT)[0]
        return [f"a new flow that the rules permit got verdict {verdict}"] * (verdict != 0)


run_case(list_violations)
