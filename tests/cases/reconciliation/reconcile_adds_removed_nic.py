"""`cluster reconcile` adds a NIC although `vm update --remove-nics` has since reported that the VM lacks it.

Trigger: after a backup, a NIC is added. The store is restored. The operator runs `vm update --remove-nics`, which fails
because the restored VM has no such NIC, and then `cluster reconcile`.
Expected: the NIC stays absent, like a VM whose deletion got 404, or its addition is listed as blocked.
Got: reconcile adds the NIC, and exits with 0.
`--control` removes the NIC after the reconciliation, and then reconciles again.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require


def check_promise():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def run_cli(command):
            result = cluster.run_cli(*command.split(), input_text="yes\n")
            print(f"{command}: exit code {result.returncode}\n{result.stderr}{result.stdout}")
            return result

        cluster.create_vm("web", "host-0", [])
        backup = cluster.take_backup("backup")
        cluster.run_client(*"vm update web --nic a --mac 52:54:00:00:01:01 --addresses 10.0.1.1".split())
        cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()

        reconcile_command = "cluster reconcile {} {}".format(*cluster.build_acceptance_flags())
        if IS_CONTROL:
            require(run_cli(reconcile_command).returncode == 0, "the first reconciliation failed")
        removal = run_cli("vm update web --remove-nics a")
        require(removal.returncode == 0 or "no such additional NIC" in removal.stderr, "the removal had another error")
        exit_code = run_cli(reconcile_command).returncode
        nics = [nic["id"] for nic in cluster.list_vms()["web"].get("additional_nics", [])]
        return bool(nics), f"reconcile exited with {exit_code}, and the additional NICs are {nics}"


run_case(check_promise)
