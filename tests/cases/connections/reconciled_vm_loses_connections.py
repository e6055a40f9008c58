#!/usr/bin/env python3
"""A VM that `cluster reconcile` creates loses its connection table, although its host has kept it.

Trigger: a VM is created after a backup and opens a UDP stream. The backup is restored and reconciled.
Expected: the stream's replies and a new outbound flow are forwarded. --control: the VM is created before the backup.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def send_request(vm_port):
            return cluster.send_probe("host-0", "vm", vm_port, EGRESS)

        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        if not IS_CONTROL:
            cluster.call_api("DELETE", "/v1/vms/vm")
        backup_file = cluster.take_backup("backup")
        if not IS_CONTROL:
            cluster.call_api("PUT", "/v1/vms/vm", {"tenant": "acme", "policies": ["acme.vm"]})
            cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-0"})
        # Packets over 2 s after the first reply make the flow a stream, whose timeout is 180 s.
        for _ in range(4):
            is_open = send_request(VM_PORT)[0] == FORWARDED and cluster.is_forwarded("host-0", "vm", VM_PORT)
            require(is_open, "no flow opened")
            time.sleep(1)
        start_time = time.monotonic()
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        cluster.run_reconciliation()
        require(wait_until(lambda: send_request(VM_PORT + 1)[1], 30) is not None, "the gate did not open")
        results = {
            "a reply in the stream is dropped": cluster.is_forwarded("host-0", "vm", VM_PORT),
            "a new outbound flow is dropped": send_request(VM_PORT + 2)[0] == FORWARDED,
        }
        require(time.monotonic() - start_time < 170, "the stream would have expired")
        return [violation for violation, is_forwarded in results.items() if not is_forwarded]


run_case(list_violations)
