"""After a power loss with intact disks, `policy rollback --dry-run` succeeds, and the same rollback is refused.

Trigger: the followers lose power, the leader appends three writes of a policy and loses power too. All return with their disks.
Expected: both succeed, because the surviving versions keep their numbers. Got: exit codes 0 and 3.
`--control` lets the writes commit before the power loss.
"""

import concurrent.futures
import os
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        os.environ["XDG_STATE_HOME"] = str(cluster.directory / "state")
        cluster.call_api("PUT", POLICY_PATH, {"rules": [build_rule("service", 1)]})
        leader = cluster.get_status()["leader"]
        if not IS_CONTROL:
            cluster.stop_nodes(*[store for store in cluster.stores if store != leader])
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for port in [2, 3, 4]:
                body = {"rules": [build_rule("service", port)]}
                pool.submit(cluster.send_request, "PUT", f"{POLICY_PATH}?timeout_ms=500", body, leader)
                time.sleep(0.1)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        require(len(cluster.call_api("GET", f"{POLICY_PATH}/history")["versions"]) == 4, "the writes were lost")
        results = [cluster.run_cli("policy", "rollback", "acme.web", *flags) for flags in (["--dry-run"], [])]
        exit_codes = [result.returncode for result in results]
        return exit_codes != [0, 0], f"exit codes {exit_codes}: {results[1].stderr.strip()}"


run_case(check_promise)
