"""A store node that renews its certificate under a wall clock in the future keeps it, and no peer or client accepts it.

Trigger: the leader's wall clock is 200 days ahead for 8 s. Later a follower restarts.
With --every-store the three store nodes get that step, as from one wrong time server, and a relay and an agent restart later.
With --boot a follower starts while its clock is two years ahead, and the clock is corrected 14 s later.
With --control no clock steps.
Expected (docs/promises.md: "wall clocks may step", and Recovery): once the clocks are correct, every store node serves the
API, and nodes rejoin without an operator. A node that no client accepts fails /readyz (docs/operations.md, Monitor).
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.stepped_clock_cluster import SteppedClockCluster
from driver.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS = 40


def list_violations():
    with SteppedClockCluster(relay_count=1, host_count=1, witness_count=3, has_metrics=True) as cluster:
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        stepped_nodes = cluster.stores if "--every-store" in sys.argv else [leader]
        if "--boot" in sys.argv:
            stepped_nodes = followers[:1]
            cluster.stop_nodes(*stepped_nodes)
            cluster.set_clock_offset(0 if IS_CONTROL else 730, *stepped_nodes)
            cluster.start_nodes(*stepped_nodes)
            time.sleep(14)
        else:
            cluster.set_clock_offset(0 if IS_CONTROL else 200, *stepped_nodes)
            time.sleep(8)
        cluster.set_clock_offset(0, *stepped_nodes)
        time.sleep(2)

        def run_status(store):
            return cluster.run_cli("cluster", "status", stores=[store])

        violations = []
        wait_until(lambda: not run_status(stepped_nodes[0]).returncode, RECOVERY_TIMEOUT_SECONDS, 1)
        for store in stepped_nodes:
            require(cluster.is_running(store), f"{store} has exited: {cluster.read_log(store)[-500:]}")
            if (result := run_status(store)).returncode:
                print(result.stderr.strip())
                readiness = cluster.fetch_monitoring(store, "/readyz")[0]
                violations.append(f"the client refuses {store}, whose /readyz answers {readiness}")

        if "--every-store" in sys.argv:
            cluster.stop_nodes("relay-0", "host-0")
            cluster.start_nodes("relay-0", "host-0")
            if wait_until(lambda: cluster.get_agent_status("host-0").get("lease_remaining_ms"), 20) is None:
                violations.append("a restarted host gets no lease")
        elif "--boot" not in sys.argv:
            cluster.stop_nodes(followers[0])
            cluster.start_nodes(followers[0])
            time.sleep(1)
            if wait_until(lambda: cluster.fetch_monitoring(followers[0], "/readyz")[0] == 200, 20) is None:
                violations.append(f"the restarted {followers[0]} does not rejoin")
        return violations


run_case(list_violations)
