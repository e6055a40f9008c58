"""Two voters return quickly from a power loss with new addresses, and the store stays suspended.

Trigger: store-1 and store-2 restart with their disks, new addresses and empty runtime directories, while store-0 still reports
as their leader. They join under new Raft ids, and then recover.
Expected (docs/store.md, Recovery): the store serves after one maximum lease with no operator action.
Got: every write gets 503 `history-unverified`. The store waits for witnesses that are running.
`--control` starts them only after store-0 has given up.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import MOVED_STORES, MovingCluster
from driver.waiting import wait_until

SERVICE_TIMEOUT_SECONDS = 30
# The leader reports as such for a part of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
CONTROL_DELAY_SECONDS = 5


def check_case():
    with MovingCluster(store_flags=STORE_FLAGS) as cluster:
        send_write = lambda: cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0]
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": []})
        time.sleep(3)
        cluster.stop_nodes(*MOVED_STORES)
        cluster.clear_runtime_directories(*MOVED_STORES)
        cluster.has_moved = True
        time.sleep(CONTROL_DELAY_SECONDS if IS_CONTROL else 0)
        cluster.start_nodes(*MOVED_STORES)
        seconds = wait_until(lambda: send_write() == 200, SERVICE_TIMEOUT_SECONDS)
        status = cluster.get_status()
        if seconds is not None:
            return False, f"the store served a write after {seconds:.1f} s, with leader {status.get('leader')}"
        return True, (
            f"no write for {SERVICE_TIMEOUT_SECONDS} s; ready: {list(map(cluster.is_ready, cluster.stores))}; "
            f"leader: {status.get('leader')}; suspension: {status.get('suspension')}"
        )


run_case(check_case)
