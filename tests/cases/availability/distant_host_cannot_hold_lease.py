#!/usr/bin/env python3
"""A healthy host with a round trip of 500 ms to the other nodes goes on probation, and then cannot hold its lease.

Trigger: that round trip, without loss or stalls, while the rules of the host's VM change continuously.
Expected (P6): changes take longer, and the host drops no permitted traffic.
Got: each round trip counts as a delay. The lease of a host on probation is shorter than the round trip, so it drops traffic.
--control: the round trip is 50 ms.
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

ROUND_TRIP, CONTROL_ROUND_TRIP = 0.5, 0.05
PROBATION_TIMEOUT, PROBE_SECONDS = 45, 8


def count_drops(cluster):
    prober = Prober(cluster, "host-0", "vm", interval=0.005)
    time.sleep(PROBE_SECONDS)
    prober.stop()
    return len(prober.list_drop_times()), len(prober.samples)


def check_lease():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        network.set_round_trip(["host-0"], cluster.list_nodes(), CONTROL_ROUND_TRIP if IS_CONTROL else ROUND_TRIP)
        stop_event = threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, stop_event), daemon=True)
        writer.start()
        elapsed = wait_until(lambda: cluster.get_host("host-0")["is_on_probation"], PROBATION_TIMEOUT, interval=0.5)
        # The last lease of the full length must end first.
        time.sleep(cluster.lease)
        drop_count, probe_count = count_drops(cluster)
        stop_event.set()
        writer.join()
        probation = "no probation" if elapsed is None else f"probation after {elapsed:.0f} s"
        return drop_count > 0, f"{probation}; {drop_count} of {probe_count} permitted packets were dropped"


run_case(check_lease)
