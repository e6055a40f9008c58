"""After a power loss with intact disks, `vm migrate --hook` cannot continue a staging that got no answer.

Trigger: the followers lose power, the leader appends two writes and a staging, and then loses power too. All three return with
their disks, so the staging takes effect. The operator repeats the command.
Expected (docs/hypervisor.md, docs/cli.md: "A repeat continues an undecided migration to that host"): the VM moves.
Got: every repeat fails with 410, because the command waits for the staging on `/v1/changes`.
`--control` lets the staging commit before the power loss.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]


def check_promise():
    with Cluster(
        relay_count=0, host_count=2, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        time.sleep(1)
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        if not IS_CONTROL:
            cluster.stop_nodes(*followers)
        writes = [("PUT", f"/v1/policies/other.p{index}", {"rules": []}) for index in range(2)]
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for method, path, body in [*writes, ("POST", "/v1/vms/web/migration", {"target": "host-1"})]:
                pool.submit(cluster.send_request, method, f"{path}?timeout_ms=500", body, leader)
                time.sleep(0.1)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        require(cluster.call_api("GET", "/v1/vms/web")["migration"], "the staging did not survive")
        results = []
        while len(results) < 3 and cluster.call_api("GET", "/v1/vms/web")["host"] != "host-1":
            results.append(cluster.run_cli("vm", "migrate", "web", "--to", "host-1", "--hook", "/bin/true"))
        host = cluster.call_api("GET", "/v1/vms/web")["host"]
        exit_codes = [result.returncode for result in results]
        return host != "host-1", f"the VM is on {host}; exit codes {exit_codes}: {results[-1].stderr.strip()}"


run_case(check_promise)
