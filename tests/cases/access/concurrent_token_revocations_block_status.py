#!/usr/bin/env python3
"""Of two concurrent revocations of the last two operator tokens, the refused one still enters the log.

Trigger: both revocations reach the leader while its followers are paused for 150 ms. One is refused. The store nodes then stop, and
one restarts alone.
Expected (Durability: a refused write changes nothing): the remaining token gets `cluster status` from that node.
Got: 503 without the status, for the only operator token. --control: the revocations are sequential.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


def list_violations():
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        tokens = {"operator": cluster.token, "successor": cluster.create_token("successor", "operator")}
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]

        def revoke_token(name):
            return cluster.send_request("DELETE", f"/v1/tokens/{name}", store=leader, token=tokens[name])[0]

        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            cluster.signal_nodes(signal.SIGSTOP, *followers)
            futures = {name: pool.submit(revoke_token, name) for name in tokens}
            time.sleep(0.15)
            cluster.signal_nodes(signal.SIGCONT, *followers)
            statuses = {name: future.result() for name, future in futures.items()}
        print(statuses)
        require(sorted(statuses.values()) == [200, 409], f"expected one refusal, got {statuses}")
        cluster.token = next(tokens[name] for name, status in statuses.items() if status == 409)
        cluster.call_api("GET", "/v1/identity")
        cluster.stop_nodes(*cluster.stores)
        cluster.start_nodes(leader)
        has_status = lambda: cluster.names_voters(cluster.run_cli("cluster", "status", stores=[leader]).stderr)
        if wait_until(has_status, 10) is not None:
            return []
        return [f"the remaining token gets: {cluster.run_cli('cluster', 'status', stores=[leader]).stderr.strip()}"]


run_case(list_violations)
