"""A read that reaches a paused leader is answered from an unverified history that lacks an acknowledged write.

Trigger: the leader is paused. The other voters acknowledge a revocation, and then lose their disks. A read is sent to the paused
leader, which is resumed.
Expected (docs/store.md): the read waits, and gets 503 `history-unverified` or `history-stopped`, because host-0 proves the loss.
Got: 200 with the revoked rule.
`--control` sends the read three seconds after the leader has resumed.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(relay_count=2, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        read_policy = lambda: cluster.send_request("GET", f"{POLICY_PATH}?timeout_ms=8000", store=leader)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            # This opens the connection of the pool's thread.
            require(pool.submit(read_policy).result()[0] == 200, "the first read failed")
            cluster.signal_nodes(signal.SIGSTOP, leader)
            cluster.isolate_nodes(leader)
            time.sleep(1.5)
            change = cluster.call_api("PUT", POLICY_PATH, {"rules": []}, store=followers[0])
            cluster.stop_nodes(*followers)
            cluster.clear_runtime_directories(*followers)
            for store in followers:
                cluster.replace_disk(store)
            cluster.block_links([])
            cluster.start_nodes(*followers)
            future = None if IS_CONTROL else pool.submit(read_policy)
            time.sleep(0.5)
            cluster.signal_nodes(signal.SIGCONT, leader)
            time.sleep(3)
            status, reply = (future or pool.submit(read_policy)).result()
        is_stopped = lambda: "history-stopped" in read_policy()[1].get("type", "")
        require(wait_until(is_stopped, 20) is not None, "the store has not noticed the loss")
        return status == 200, f"revision {change['revision']} was enforced; a later read got {status}: {reply}"


run_case(check_promise)
