"""After both followers restart with intact disks, enforced writes get 410, and a caught-up audit reader gets a gap.

Trigger: both followers are killed, lose their runtime directories, and return while the leader still believes that it leads.
They join under new Raft ids, and then recover. No write, election or recovery is in progress at the kill.
Expected (docs/store.md: "After a power loss with intact disks, they are only writes that got no answer"; docs/audit.md): 200, and no gap.
Got: 410 `history-replaced`, and `audit list --fail-on-gap` exits with 1.
`--control` starts the followers only after the leader has given up.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

# The leader reports as such for a part of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
CONTROL_DELAY_SECONDS = 5


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        changes = [cluster.call_api("PUT", f"/v1/policies/acme.p{index}", {"rules": []}) for index in range(3)]
        cursor = cluster.call_api("GET", "/v1/audit")["next"]
        time.sleep(1)
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        cluster.stop_nodes(*followers)
        cluster.clear_runtime_directories(*followers)
        time.sleep(CONTROL_DELAY_SECONDS if IS_CONTROL else 0)
        cluster.forget_connections()
        cluster.start_nodes(*followers)
        require(wait_until(lambda: cluster.get_status().get("suspension"), 30) is not None, "no recovery began")
        cluster.wait_until_ready()
        require(len(cluster.call_api("GET", "/v1/policies")["items"]) == len(changes), "a write was lost")
        status, _ = cluster.send_request("GET", f"/v1/changes/{changes[-1]['revision']}")
        exit_code = cluster.run_cli("audit", "list", "--after", cursor, "--fail-on-gap").returncode
        return (status, exit_code) != (
            200,
            0,
        ), f"the last enforced write gets {status}; audit list exits with {exit_code}"


run_case(check_promise)
