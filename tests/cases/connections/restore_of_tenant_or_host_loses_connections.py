#!/usr/bin/env python3
"""A VM loses its tracked connections if a restore gives it back its earlier tenant or host.

Trigger: after a backup, one VM gets another tenant, and one migrates. Both open UDP streams. The backup is restored and reconciled.
Expected: the streams' replies and new outbound flows are forwarded; for the first VM, also before the reconciliation.
--control: the VMs are unchanged.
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
    with Cluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        hosts = {"sold": "host-0", "moved": "host-0" if IS_CONTROL else "host-1"}

        def send_request(vm, vm_port):
            return cluster.send_probe(hosts[vm], vm, vm_port, EGRESS)

        def list_drops(vm, new_port):
            require(wait_until(lambda: send_request(vm, VM_PORT + 1)[1], 30) is not None, f"{vm} has no open gate")
            results = {
                f"a reply in the stream of {vm} is dropped": cluster.is_forwarded(hosts[vm], vm, VM_PORT),
                f"a new flow of {vm} is dropped": send_request(vm, new_port)[0] == FORWARDED,
            }
            return [violation for violation, is_forwarded in results.items() if not is_forwarded]

        for vm in hosts:
            cluster.create_vm(vm, "host-0", [EGRESS_RULE])
        cluster.call_api("PUT", "/v1/policies/other.egress", {"rules": [EGRESS_RULE]})
        backup_file = cluster.take_backup("backup")
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/vms/sold", {"tenant": "other", "policies": ["other.egress"]})
            epoch = cluster.call_api("POST", "/v1/vms/moved/migration", {"target": "host-1"})["epoch"]
            cluster.call_api("POST", "/v1/vms/moved/migration/cutover", {"epoch": epoch})
        # Packets over 2 s after the first reply make the flow a stream, whose timeout is 180 s.
        for _ in range(4):
            for vm, host in hosts.items():
                require(
                    send_request(vm, VM_PORT)[0] == FORWARDED and cluster.is_forwarded(host, vm, VM_PORT), "no flow"
                )
            time.sleep(1)
        start_time = time.monotonic()
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        violations = list_drops("sold", VM_PORT + 2)
        cluster.run_reconciliation()
        violations += list_drops("sold", VM_PORT + 3) + list_drops("moved", VM_PORT + 3)
        require(time.monotonic() - start_time < 170, "the streams would have expired")
        return violations


run_case(list_violations)
