"""After a restore, an edit of one additional NIC hides the lost change of another from reconcile.

Trigger: after a backup, the operator turns on the address check of NIC b. The store is restored. Before step 5, somebody runs
`vm update --nic a --addresses ...`. Then `cluster reconcile` runs.
Expected (docs/operations.md): the lost change is applied, or listed as blocked with exit code 1.
Got: reconcile lists nothing and exits with 0, and NIC b may send from any address again.
`--control` edits the addresses of the first NIC instead.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_case():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        update_vm = lambda flags: cluster.run_client("vm", "update", "web", *flags.split())
        cluster.create_vm("web", "host-0", [])
        update_vm("--nic a --mac 52:54:00:00:01:01 --addresses 10.0.1.1")
        update_vm("--nic b --mac 52:54:00:00:01:02 --addresses 10.0.2.1 --source-check false")
        backup = cluster.take_backup("backup")
        update_vm("--nic b --source-check true")
        cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()

        update_vm("--addresses 10.0.1.9" if IS_CONTROL else "--nic a --addresses 10.0.1.9")
        result = cluster.run_reconciliation()
        print(result.stderr, result.stdout)
        nics = {nic["id"]: nic for nic in cluster.list_vms()["web"]["additional_nics"]}
        has_source_check = nics["b"]["source_check"]
        message = f"reconcile exited with {result.returncode}, and NIC b has source_check={has_source_check}"
        return result.returncode == 0 and not has_source_check, message


run_case(check_case)
