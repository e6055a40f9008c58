"""An agent that restarts between a restore and `cluster reconcile` no longer reports the writes that the restore lost.

Trigger: after a backup, the operator quarantines a VM. The store is restored, and the VM's agent crashes and starts again.
Expected: reconcile applies or lists the quarantine.
Got: it exits with 1 because the host is unreported, and does not name the VM's change. The quarantine is lost.
`--control` does not restart the agent.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def check_promise():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        get_session = lambda: cluster.call_api("GET", "/v1/hosts/host-0")["session"]
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("deny", 1000, "deny")]})
        backup = cluster.take_backup("backup")
        cluster.run_client("vm", "update", "web", "--operator-policies", "quarantine")
        cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()

        if not IS_CONTROL:
            session = get_session()
            cluster.stop_nodes("host-0")
            cluster.start_nodes("host-0")
            require(wait_until(lambda: get_session() not in (None, session), 30) is not None, "no new session")
            cluster.wait_until_ready()
        result = cluster.run_reconciliation()
        output = result.stderr + result.stdout
        print(output)
        policies = cluster.list_vms()["web"].get("operator_policies")
        is_lost = not policies and "quarantine" not in output
        return is_lost, f"reconcile exited with {result.returncode}, and the operator policies are {policies}"


run_case(check_promise)
