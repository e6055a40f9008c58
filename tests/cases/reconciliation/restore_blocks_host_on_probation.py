"""After a restore, `cluster reconcile` blocks the VMs of a host on probation, although that host had its lease until the cluster stopped.

Trigger: host-0 stalls three times, and is on probation when step 1 of "Back up and restore" stops every store node and witness at once.
Expected (docs/operations.md, Reconcile): its VM, which was created after the backup, is created and placed.
Got: "it had no lease when the lost history ended". The VM is blocked, and has no traffic.
--control: the host does not stall.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOWED_PORT, build_rule
from driver.waiting import wait_until

STALL_LIMIT, STALL_SECONDS = 8, 1.5
RULE = build_rule("web", ALLOWED_PORT, "allow-stateless")


def start_probation(cluster):
    for index in range(STALL_LIMIT):
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        cluster.send_request("PATCH", "/v1/policies/acme.web?wait=false", {"add": [build_rule(f"rule-{index}", 1)]})
        time.sleep(STALL_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        time.sleep(0.5)
        if cluster.get_host("host-0")["is_on_probation"]:
            return
    require(False, f"host-0 is not on probation after {STALL_LIMIT} stalls")


def check_reconciliation():
    with Cluster(witness_count=3) as cluster:
        cluster.create_vm("web", "host-0", [RULE])
        if not IS_CONTROL:
            start_probation(cluster)
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PUT", "/v1/vms/new", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/new/place", {"host": "host-0"})
        time.sleep(2 * cluster.lease)
        require(cluster.is_forwarded("host-0", "new", ALLOWED_PORT), "host-0 does not forward before the restore")
        cluster.restore_backup(backup_file, "--confirm-stopped")
        cluster.wait_until_ready()
        result = cluster.run_reconciliation()
        print(result.stderr, result.stdout)
        has_bug = wait_until(lambda: cluster.is_forwarded("host-0", "new", ALLOWED_PORT), 5) is None
        return has_bug, f"the reconciliation exited with {result.returncode}; the VM is forwarded: {not has_bug}"


run_case(check_reconciliation)
