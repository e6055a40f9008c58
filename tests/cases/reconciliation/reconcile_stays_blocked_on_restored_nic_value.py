"""After a restore, no `vm update` keeps the backup's value of an additional NIC, so reconcile never moves the VM.

Trigger: after a backup, NIC b gets a second address, and the VM moves to host-1. The store is restored. The operator sets
the addresses of NIC b to the backup's value, before and after reconcile asks for a `vm update`.
Expected (docs/operations.md): that write answers the lost change, and reconcile moves the VM to host-1.
Got: the VM stays blocked, reconcile exits with 1, and host-1 drops its traffic.
`--control` does the same with the first NIC.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def check_case():
    with Cluster(relay_count=1, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        update_vm = lambda flags: cluster.run_client("vm", "update", "web", *flags.split())
        nic_flag = "" if IS_CONTROL else "--nic b"
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        update_vm("--nic b --mac 52:54:00:00:01:02 --addresses 10.0.2.1")
        update_vm(f"{nic_flag} --addresses 10.0.3.1")
        backup = cluster.take_backup("backup")
        update_vm(f"{nic_flag} --addresses 10.0.3.1,10.0.3.2")
        cluster.run_client("vm", "migrate", "web", "--to", "host-1")
        cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()

        for _ in range(2):
            update_vm(f"{nic_flag} --addresses 10.0.3.1")
            result = cluster.run_reconciliation()
            print(result.stdout[:400], result.stderr)
        host = cluster.list_vms()["web"]["host"]
        return (
            result.returncode != 0 or host != "host-1",
            f"reconcile exited with {result.returncode}; the VM is on {host}",
        )


run_case(check_case)
