"""Reconciliation trusts the outdated claims of an isolated zone, and so lifts a quarantine and revives a deleted VM without a warning.

Trigger: two VMs are created in zone a after the backup. The zone is isolated. One VM is quarantined and the other deleted; both writes get 504
`committed`. The store is then lost, and restored by the checklist with --hold-sessions.
Expected (docs/operations.md, Reconcile): the differences of a host that "may have missed later changes" are blocked, and the command exits with 1.
Got: it exits with 0 and names no host. Both VMs forward under the specification from before the isolation.
--control: only their host is cut off, so it misses the same writes and loses its lease.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOWED_PORT, build_rule
from driver.zone_cluster import ZoneWitnessCluster

VMS = ["quarantined", "deleted"]


def check_reconciliation():
    with ZoneWitnessCluster() as cluster:
        cluster.call_api(
            "PUT", "/v1/policies/acme.web", {"rules": [build_rule("web", ALLOWED_PORT, "allow-stateless")]}
        )
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("all", ALLOWED_PORT, "deny")]})
        backup_file = cluster.take_backup("backup")
        for vm in VMS:
            cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": ["acme.web"]})
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
        if IS_CONTROL:
            cluster.isolate_nodes("host-0")
        else:
            cluster.isolate_zones("a")
            cluster.wait_for_zone_state("a", "isolated")
        writes = [
            ("PATCH", "/v1/vms/quarantined", {"operator_policies": ["quarantine"]}),
            ("DELETE", "/v1/vms/deleted"),
        ]
        for write in writes:
            status, reply = cluster.send_request(*write, store="store-1")
            require(reply.get("state") in ("committed", "enforced"), f"{write} returned {status}: {reply}")
        time.sleep(10)
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        cluster.block_links([])
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped", "--hold-sessions")
        cluster.attest_restore()
        print(cluster.run_cli("cluster", "reconcile", input_text="yes\n").stderr)
        cluster.run_client("cluster", "release-sessions")
        cluster.wait_until_ready()
        exit_code = cluster.run_reconciliation().returncode
        forwarded_vms = [vm for vm in VMS if cluster.is_forwarded("host-0", vm, ALLOWED_PORT)]
        return bool(forwarded_vms), f"the last reconciliation exited with {exit_code}; forwarded VMs: {forwarded_vms}"


run_case(check_reconciliation)
