"""After a power loss with intact disks, `policy rollback --dry-run` succeeds, and the same rollback is refused.

Trigger: the followers lose power, the leader appends three writes of a policy and loses power too. All return with their disks.
Expected: both succeed, because the surviving versions keep their numbers. Got: exit codes 0 and 3.
`--control` lets the writes commit before the power loss.
"""

import concurrent.futures
import os
import time

from api_driver import require, run_script
from fault_driver import build_rule
from operator_driver import OperatorCluster

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
POLICY_PATH = "/v1/policies/acme.web"


def check_promise(is_control):
    with OperatorCluster(relay_count=0, host_count=1, witness_count=0, store_flags=STORE_FLAGS) as cluster:
        os.environ["XDG_STATE_HOME"] = str(cluster.directory / "state")
        cluster.call_api("PUT", POLICY_PATH, {"rules": [build_rule("service", 1)]})
        leader = cluster.get_status()["leader"]
        if not is_control:
            cluster.stop_nodes(*[store for store in cluster.stores if store != leader])
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for port in [2, 3, 4]:
                body = {"rules": [build_rule("service", port)]}
                pool.submit(cluster.send_request, "PUT", f"{POLICY_PATH}?timeout_ms=500", body, leader)
                time.sleep(0.1)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        vars(cluster.connections).clear()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        require(len(cluster.call_api("GET", f"{POLICY_PATH}/history")["versions"]) == 4, "the writes were lost")
        results = [cluster.run_cli("policy", "rollback", "acme.web", *flags) for flags in (["--dry-run"], [])]
        exit_codes = [result.returncode for result in results]
        return exit_codes != [0, 0], f"exit codes {exit_codes}: {results[1].stderr.strip()}"


run_script(check_promise)
