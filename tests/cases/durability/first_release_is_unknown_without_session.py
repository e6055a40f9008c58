"""A first release that is refused gets `outcome-unknown`, although the saved table shows that none has happened.

Trigger: a migration is staged, the store goes down, and the source's agent restarts with its saved table.
Expected (journal/bugs/bug-repeated-release-refused-after-restart.md: "unless its saved table shows no release"): exit code 4.
Got: exit code 6, with the advice to read the VM from the store, which is down.
`--control` keeps the store running. `--no-connection` leaves the table empty, for which release 0.3 saved no file.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

REFUSED_EXIT_CODE = 4
HAS_CONNECTION = "--no-connection" not in sys.argv


def check_promise():
    with Cluster(
        store_count=1, relay_count=0, host_count=2, witness_count=3, settle_seconds=1, has_runtime_directories=True
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        if HAS_CONNECTION:
            require(cluster.is_forwarded("host-0", "web", 1000), "the VM's connection was not opened")
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        # The target cannot answer, so the control's source is not recovered before the release.
        cluster.stop_nodes("host-1", "host-0", *([] if IS_CONTROL else cluster.stores))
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


run_case(check_promise)
