#!/usr/bin/env python3
"""NA5: `cluster reconcile` deletes a VM that runs on a host which joined after the backup and has not connected yet.

Trigger: after a backup, host-1 joins and the VM migrates to it. The backup is restored as documented, while host-1 is cut off.
The operator runs `cluster reconcile`, and again once host-1 is live.
Expected (docs/operations.md): the VM exists in the end, and host-1 forwards it.
Got: the first run deletes the VM with no warning and exit code 0. The second run ignores host-1's claim, and exits with 0.
--control: host-1 is not cut off.
--reload: host-1 is not cut off, but its agent is reloaded before the reconciliation. The VM is then reported as blocked
(exit code 1), and has no traffic until an operator places it.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

IS_RELOAD = "--reload" in sys.argv


def reconcile_vms(cluster):
    result = cluster.run_cli("cluster", "reconcile", *cluster.build_acceptance_flags(), timeout=60, input_text="yes\n")
    print(f"{result.stderr}{result.stdout}exit code {result.returncode}")


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        cluster.add_host()
        cluster.wait_until_ready()
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})

        is_cut_off = not IS_CONTROL and not IS_RELOAD
        if is_cut_off:
            cluster.isolate_nodes("host-1")
        cluster.stop_nodes(*cluster.witnesses)
        cluster.restore_backup(backup_file, "--resume-with-old-rules", restarted_nodes=cluster.relays)
        cluster.start_nodes(*cluster.witnesses)
        cluster.wait_until_ready(live_host_count=2 - is_cut_off)
        if IS_RELOAD and not IS_CONTROL:
            predecessor = cluster.processes["host-1"]
            cluster.start_nodes("host-1", flags=["--take-over"])
            predecessor.wait(20)
        reconcile_vms(cluster)
        cluster.block_links([])
        cluster.wait_until_ready()
        reconcile_vms(cluster)
        is_forwarded = wait_until(lambda: cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), 5) is not None
        status, reply = cluster.send_request("GET", "/v1/vms/vm")
        return [f"host-1 does not forward its VM; GET /v1/vms/vm is {status} with host {reply.get('host')}"] * (
            not is_forwarded
        )


run_case(list_violations)
