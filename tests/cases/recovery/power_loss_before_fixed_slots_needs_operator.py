"""A store whose voters all lose power before the witness slots are fixed serves nothing until an operator acts.

Trigger: a cluster that was created without `--witness` has no resource yet, and every voter reboots with its disk intact.
Expected (Recovery): the store accepts writes again by itself.
Got: it waits for `cluster fence-witnesses`, because the disks may be old images of a cluster that later had witnesses.
--first-start: the reboot is between `store init` and the first start, and the store waits for `confirm-first-start`.
--control: a policy has fixed the slots before the reboot, or no reboot precedes the first start.
"""

import sys
import time
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

WRITE_TIMEOUT_SECONDS = 25
IS_FIRST_START = "--first-start" in sys.argv


def check_promise():
    with Cluster(relay_count=0, host_count=0, lease_ms=1000) as cluster:

        def can_write():
            return cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=1000", {"rules": []})[0] == 200

        if IS_CONTROL:
            require(wait_until(can_write, WRITE_TIMEOUT_SECONDS) is not None, "the new store accepts no write")
            time.sleep(3)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if IS_FIRST_START:
            for store in cluster.stores:
                cluster.replace_disk(store)
            cluster.initialize_store("--token-file", cluster.directory / "second-token")
            cluster.token = (cluster.directory / "second-token").read_text().strip()
            if not IS_CONTROL:
                [proof] = Path("/dev/shm").glob("epochwall-first-start-*")
                proof.unlink()
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        seconds = wait_until(can_write, WRITE_TIMEOUT_SECONDS)
        require(all(cluster.processes[store].poll() is None for store in cluster.stores), "a voter has exited")
        return seconds is None, f"seconds from the restart until a write succeeded: {seconds}"


run_case(check_promise)
