"""During the upgrade from 0.3, `vm update --nic NIC --policies LIST` replaces the list of every NIC, and reports success.

Trigger: the command of this release is used while the leader still runs 0.3: the package is installed on every store node, and
only the followers have been restarted. The command gives the NIC mgmt a policy that allows port 22.
Expected (docs/rules.md, Policies for each NIC; docs/operations.md, From release 0.3): only mgmt gets that list, or the write is
refused with 409 `upgrade-required`, as it is when a follower of this release leads.
Got: exit code 0 and "enforced". The primary NIC now admits port 22, and has lost its own policy.
--control: an upgraded store node leads.
"""

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rule
from driver.upgrading_cluster import UpgradingCluster

SERVICE_PORT, MANAGEMENT_PORT = 443, 22


def list_violations():
    with UpgradingCluster(relay_count=1, host_count=1, lease_ms=2000, store_flags=["--witnesses", "0"]) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", SERVICE_PORT)], mac=VM_MAC, addresses=[VM_ADDRESS])
        cluster.call_api("PUT", "/v1/policies/acme.ssh", {"rules": [build_rule("ssh", MANAGEMENT_PORT)]})
        cluster.run_client(
            "vm", "update", "web", "--nic", "mgmt", "--mac", "52:54:00:00:01:01", "--addresses", "10.9.0.5"
        )
        cluster.upgrade_nodes("store-1", "store-2")
        leader = "store-1" if IS_CONTROL else "store-0"
        cluster.run_client("cluster", "transfer-leadership", leader)
        require(cluster.find_leader() == leader, f"{leader} does not lead")
        require(cluster.is_forwarded("host-0", "web", SERVICE_PORT), "the primary NIC drops the permitted port")
        require(not cluster.is_forwarded("host-0", "web", MANAGEMENT_PORT), "the primary NIC admits port 22 already")

        result = cluster.run_cli("vm", "update", "web", "--nic", "mgmt", "--policies", "acme.ssh")
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        print("policies of the primary NIC:", cluster.list_vms()["web"]["policies"])
        violations = []
        if cluster.is_forwarded("host-0", "web", MANAGEMENT_PORT):
            violations.append(f"exit code {result.returncode}, and the primary NIC admits port {MANAGEMENT_PORT}")
        if not cluster.is_forwarded("host-0", "web", SERVICE_PORT):
            violations.append(f"the primary NIC drops its permitted port {SERVICE_PORT}")
        return violations


run_case(list_violations)
