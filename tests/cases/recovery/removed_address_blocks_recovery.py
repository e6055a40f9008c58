"""After a removal that follows the manual, a power loss of two voters leaves the store without a leader.

Trigger: store-3 replaces store-0. store-0's address is deleted from every voter's configuration, without a restart, as
"Changing voters" says. Later store-2 and store-3 lose power, and return with their disks and the corrected list.
Expected (Recovery, docs/store.md; "That needs no restart, since a recovery follows one"): every voter runs, so the store recovers.
Got: store-1 kept running with its earlier `--stores`, so all three wait for the removed node without limit.
`--control` restarts store-1 after the removal.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

SERVICE_TIMEOUT_SECONDS = 30


def check_case():
    pool = [f"store-{index}" for index in range(4)]
    with StoreCluster(pool_size=4, store_lists=dict.fromkeys(pool, pool)) as cluster:
        cluster.start_nodes("store-3")
        cluster.call_api("PUT", "/v1/cluster/voters/store-3")
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-1"})
        cluster.call_api("DELETE", "/v1/cluster/voters/store-0", store="store-1")
        cluster.stop_nodes("store-0", signal_number=signal.SIGTERM)
        cluster.stores = pool[1:]
        cluster.store_lists = dict.fromkeys(pool, cluster.stores)
        if IS_CONTROL:
            cluster.stop_nodes("store-1", signal_number=signal.SIGTERM)
            cluster.start_nodes("store-1")
            cluster.forget_connections()
        cluster.wait_until_ready(timeout=40)
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": []})
        time.sleep(3)

        cluster.reboot_nodes("store-2", "store-3")
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0] == 200
        )
        seconds = wait_until(can_write, SERVICE_TIMEOUT_SECONDS)
        if seconds is not None:
            return False, f"the store served a write after {seconds:.1f} s"
        status = cluster.send_request("GET", "/v1/cluster?timeout_ms=500", store="store-2")[1]
        return True, f"no write for {SERVICE_TIMEOUT_SECONDS} s with every voter running: {status.get('suspension')}"


run_case(check_case)
