"""A transfer of leadership that overlaps the removal of its target blocks the remaining voter until it is restarted.

Trigger: two voters, 40 ms apart. `transfer-leadership` names the follower while `remove-voter` removes it.
Expected: one of the two requests is refused, or the leader resumes after the transfer's timeout.
Got: the only voter stays in the transfer. It accepts no write, and its /readyz succeeds.
Control: the removal alone.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.delay import DelayNetwork
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

ROUND_TRIP = 0.04


def check_case():
    network = DelayNetwork()
    with StoreCluster(store_count=2) as cluster:
        network.set_round_trip(cluster.stores, cluster.stores, ROUND_TRIP)
        for delay in (0, 0.02, 0.04, 0.06, 0.08, 0.01):
            leader = cluster.find_leader()
            (follower,) = set(cluster.stores) - {leader}
            removal = threading.Thread(
                target=cluster.send_request, args=("DELETE", f"/v1/cluster/voters/{follower}", None, leader, None, 10)
            )
            removal.start()
            time.sleep(delay)
            transfer = None
            if not IS_CONTROL:
                transfer = cluster.send_request(
                    "PUT", "/v1/cluster/leader?timeout_ms=3000", {"leader": follower}, leader, timeout=5
                )
            removal.join()

            def is_writable(leader=leader):
                path = "/v1/policies/acme.web?timeout_ms=1000"
                return cluster.send_request("PUT", path, {"rules": build_rules(1)}, leader, timeout=3)[0] == 200

            if wait_until(is_writable, 20) is None:
                return True, (
                    f"{leader} accepted no write for 20 s after a transfer that returned {transfer[0]}; "
                    f"/readyz returns {cluster.fetch_bytes(leader, '/readyz')[0]}"
                )
            cluster.send_request("PUT", f"/v1/cluster/voters/{follower}", None, cluster.find_leader())
            time.sleep(1)
    return False, "the remaining voter accepted writes after each removal"


run_case(check_case)
