#!/usr/bin/env python3
"""`cluster reconcile` takes the outdated inventory of a host that had been waited out for complete, and exits with 0.

Trigger: after the backup, host-0 is cut off. One of its VMs is quarantined and another is deleted, and both writes are `enforced`
once its lease has ended. The store is restored, and host-0 returns.
Expected (docs/operations.md, Reconcile): the command applies the quarantine and leaves the deleted VM absent, or it names
the host or the VMs and exits with 1. --control: host-0 is not cut off, and no host is named. --only-host: the cluster has no other host,
so nothing shows the loss, and the command must exit with 1 until it is accepted.
--second-restore: nobody reconciles before a backup of the restored store is restored.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def list_violations():
    with Cluster(
        relay_count=1,
        host_count=1 if "--only-host" in sys.argv else 2,
        witness_count=3,
        lease_ms=2000,
        settle_seconds=1,
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        if "--second-restore" in sys.argv:
            deleted_vms = []
        else:
            deleted_vms = ["deleted"]
            cluster.call_api("PUT", "/v1/vms/deleted", {"tenant": "acme", "policies": ["acme.web"]})
            cluster.call_api("POST", "/v1/vms/deleted/place", {"host": "host-0"})
        if not IS_CONTROL:
            cluster.isolate_nodes("host-0")
        print(cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]}))
        for vm in deleted_vms:
            print(cluster.call_api("DELETE", f"/v1/vms/{vm}"))
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        if "--second-restore" in sys.argv:
            cluster.restore_backup(cluster.take_backup("second-backup"), "--confirm-stopped", "--resume-with-old-rules")
            cluster.wait_until_ready()
        flags = [] if "--only-host" in sys.argv else cluster.build_acceptance_flags()
        result = cluster.run_cli("cluster", "reconcile", *flags, input_text="yes\n")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        if IS_CONTROL and "UNREPORTED HOST" in result.stderr:
            return ["the named hosts are not the expected ones"]
        forwarded_vms = [vm for vm in ("web", *deleted_vms) if cluster.is_forwarded("host-0", vm, 1000)]
        return [f"exit code 0, and host-0 forwards for VM {vm}" for vm in forwarded_vms if result.returncode == 0]


run_case(list_violations)
