#!/usr/bin/env python3
"""A distant host that is near one of the three witnesses goes on probation, and then cannot hold its lease.

Trigger: the host has a round trip of 500 ms to every node but witness-0, while the rules of its VM change continuously.
Expected (P6): changes take longer, and the host drops no permitted traffic.
Got: the agent measures only the first reply to a renewal, and so states no round trip. A lease needs a majority's replies.
--control: witness-0 is as distant as the other nodes.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until
from driver.workloads import run_changes

ROUND_TRIP, NEAR_WITNESS = 0.5, "witness-0"
PROBATION_TIMEOUT, PROBE_SECONDS = 25, 6


def check_lease():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        distant_nodes = [node for node in cluster.list_nodes() if IS_CONTROL or node != NEAR_WITNESS]
        network.set_round_trip(["host-0"], distant_nodes, ROUND_TRIP)
        stop_event = threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, stop_event), daemon=True)
        writer.start()
        elapsed = wait_until(lambda: cluster.get_host("host-0")["is_on_probation"], PROBATION_TIMEOUT, interval=0.5)
        # The last lease of the full length must end first.
        time.sleep(cluster.lease)
        prober = Prober(cluster, "host-0", "vm", interval=0.005)
        time.sleep(PROBE_SECONDS)
        prober.stop()
        stop_event.set()
        writer.join()
        drop_count = len(prober.list_drop_times())
        probation = "no probation" if elapsed is None else f"probation after {elapsed:.0f} s"
        return drop_count > 0, f"{probation}; {drop_count} of {len(prober.samples)} permitted packets were dropped"


run_case(check_lease)
