"""Two voters return from a power loss with new addresses, and the third, which kept running, stays suspended as their leader.

Trigger: store-1 and store-2 reboot with their disks and new IP addresses. store-0 keeps running, and has the longest log,
because a write reached it after the power loss.
Expected (docs/store.md, Recovery): the store serves after one maximum lease with no operator action.
Got: every node is ready, and every write gets 503 `history-unverified`. The store waits for witnesses that are running.
`--control` reboots store-0 too.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import MOVED_STORES, MovingCluster
from driver.waiting import wait_until

SERVICE_TIMEOUT_SECONDS = 30


def check_case():
    with MovingCluster() as cluster:
        send_write = lambda: cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0]
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": []})
        time.sleep(3)
        cluster.stop_nodes(*MOVED_STORES)
        cluster.clear_runtime_directories(*MOVED_STORES)
        send_write()
        cluster.has_moved = True
        if IS_CONTROL:
            cluster.reboot_nodes("store-0")
            cluster.forget_connections()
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
