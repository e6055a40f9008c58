"""`vm update --nic` and `--remove-nics` must work while the store cannot edit a single NIC.

Trigger: the commands of this release run against store nodes of release 0.2, and then against a leader of this release whose
followers run 0.2.
Expected: each edit takes effect, and the removal of a missing NIC exits with 1.
`--control` runs this release on every node. Needs $EPOCHWALL_PREVIOUS_BINARY.
"""

import os
import signal

from api_driver import require, run_script
from fault_driver import wait_until
from operator_driver import OperatorCluster

STEPS = [("--nic a --addresses 10.0.1.1", 0, ["a"]), ("--remove-nics a", 0, []), ("--remove-nics a", 1, [])]


def check_promise(is_control):
    cluster, failures = OperatorCluster(relay_count=1, host_count=1), []
    current_binary = cluster.binary
    if not is_control:
        cluster.binary = os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
    with cluster:
        cluster.create_vm("web", "host-0", [])
        cluster.binary = current_binary

        def run_steps():
            for flags, expected_code, expected_nics in STEPS:
                result = cluster.run_cli("vm", "update", "web", *flags.split(), stores=["store-0"])
                nics = [nic["id"] for nic in cluster.list_vms()["web"].get("additional_nics", [])]
                if (result.returncode, nics) != (expected_code, expected_nics):
                    failures.append(f"{flags}: exit code {result.returncode}, NICs {nics}: {result.stderr}")

        def is_leading():
            cluster.run_cli("cluster", "transfer-leadership", "store-0", "--timeout-ms", "2000")
            return cluster.read_metrics("store-0").get("store_is_leader") == 1

        run_steps()
        cluster.stop_nodes("store-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("store-0")
        vars(cluster.connections).clear()
        cluster.wait_until_ready()
        require(wait_until(is_leading, 20) is not None, "store-0 did not become the leader")
        require(cluster.get_status()["feature_level"] == (3 if is_control else 2), "the level is unexpected")
        run_steps()
        return bool(failures), f"the failed steps are {failures}"


run_script(check_promise)
