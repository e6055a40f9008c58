"""With a round trip of 70 ms between the voters, an election takes several terms.

Trigger: that round trip, which is below a quarter of the election timeout, as docs/store.md requires. The leader is paused
or killed six times.
Expected: most elections end in their first term.
Got: each took two to seven terms, and up to 4 s.
`--control` uses a round trip of 2 ms.
"""

import signal
import statistics
import time

from driver.case import IS_CONTROL, run_case
from driver.delay import DelayNetwork
from driver.errors import require
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until


def measure_election(cluster, signal_number):
    """Returns the seconds and the terms until another voter leads."""
    cluster.wait_until_ready(timeout=40)
    time.sleep(1)
    leader = cluster.find_leader()
    followers = [store for store in cluster.stores if store != leader]
    old_term = cluster.get_raft_metrics(leader)["term"]
    cluster.signal_nodes(signal_number, leader)
    seconds = wait_until(lambda: any(cluster.get_raft_metrics(store).get("is_leader") for store in followers), 20, 0.01)
    require(seconds is not None, "no leader within 20 s")
    term_count = max(cluster.get_raft_metrics(store)["term"] for store in followers) - old_term
    cluster.stop_nodes(leader)
    cluster.start_nodes(leader)
    return round(seconds, 2), term_count


def check_case():
    network = DelayNetwork()
    with StoreCluster() as cluster:
        network.set_round_trip(cluster.stores, cluster.stores, 0.002 if IS_CONTROL else 0.07)
        elections = [measure_election(cluster, number) for number in [signal.SIGSTOP, signal.SIGKILL] * 3]
        return statistics.median(count for _, count in elections) >= 2, f"(seconds, terms): {elections}"


run_case(check_case)
