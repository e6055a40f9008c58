"""After a change of leader, `host list` names a relay that is not an idle host's primary one.

Expected: it agrees with the relays' host counts in `cluster status`. The bug depends on timing, so the case tries six changes.
--control: the leader does not change.
"""

import collections
import time

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.waiting import poll_condition

SETTLING_SECONDS = 8


def count_primary_hosts(cluster):
    return {
        relay["id"]: relay["host_count"]
        for relay in cluster.call_api("GET", "/v1/cluster")["relays"]
        if relay["host_count"]
    }


def count_listed_hosts(cluster):
    return dict(collections.Counter(host["relay"] for host in cluster.call_api("GET", "/v1/hosts")["items"]))


def check_case():
    with DevCluster(host_count=8, relay_count=3) as cluster:
        for attempt in range(1, 7):
            if not IS_CONTROL:
                cluster.call_api("PUT", "/v1/cluster/leader", {"leader": f"store-{attempt % 3}"})
            time.sleep(SETTLING_SECONDS)
            # A wrong name stays, because the hosts are idle. A link that a busy machine delays does not.
            if not poll_condition(lambda: count_listed_hosts(cluster) == count_primary_hosts(cluster)):
                return (
                    True,
                    f"host list has {count_listed_hosts(cluster)}, and cluster status has {count_primary_hosts(cluster)}",
                )
        return False, "host list and cluster status agree after six changes"


run_case(check_case, has_bridge=True)
