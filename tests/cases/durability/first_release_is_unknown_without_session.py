"""A first release that is refused gets `outcome-unknown`, although the saved table shows that none has happened.

Trigger: a migration is staged, the store goes down, and the source's agent restarts with its saved table.
Expected (journal/bugs/bug-repeated-release-refused-after-restart.md: "unless its saved table shows no release"): exit code 4.
Got: exit code 6, with the advice to read the VM from the store, which is down.
`--control` keeps the store running. `--no-connection` leaves the table empty, for which release 0.3 saved no file.
"""

import os
import sys
import time

from api_driver import require, run_script
from fault_driver import build_rule, wait_until
from operator_driver import OperatorCluster

REFUSED_EXIT_CODE = 4
# The driver refuses other flags, and runs this script again in new namespaces.
if "--no-connection" in sys.argv:
    sys.argv.remove("--no-connection")
    os.environ["CASE_HAS_NO_CONNECTION"] = "1"
HAS_CONNECTION = "CASE_HAS_NO_CONNECTION" not in os.environ


class RuntimeDirectoryCluster(OperatorCluster):
    def build_command(self, node):
        flags = ["--runtime-directory", f"/dev/shm/{node}"] if node.startswith("host") else []
        return super().build_command(node) + flags


def check_promise(is_control):
    with RuntimeDirectoryCluster(store_count=1, relay_count=0, host_count=2, lease_ms=5000) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        if HAS_CONNECTION:
            require(cluster.is_forwarded("host-0", "web", 1000), "the VM's connection was not opened")
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        # The target cannot answer, so the control's source is not recovered before the release.
        cluster.stop_nodes("host-1", "host-0", *([] if is_control else cluster.stores))
        cluster.start_nodes("host-0")
        require(
            wait_until(lambda: cluster.call_agent("host-0", "GET", "/v1/status") == 200, 10) is not None, "no agent"
        )
        time.sleep(1)
        directory = cluster.get_data_directory("host-0")
        result = cluster.run_command(
            "local", "release", "web", "--epoch", epoch, "--data-directory", directory, check=False
        )
        return result.returncode != REFUSED_EXIT_CODE, f"exit code {result.returncode}: {result.stderr.strip()}"


run_script(check_promise)
