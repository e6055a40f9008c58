#!/usr/bin/env python3
"""A healthy host that is near its witnesses and 500 ms from the relays and store nodes loses its lease.

Trigger: that round trip, without loss or stalls, while the rules of the host's VM change continuously.
Expected (P6): changes take longer, and the host drops no permitted traffic.
Got: the agent measures only its round trip to the witnesses, so each change counts as a delay, and it goes on probation.
--control: the round trip is 50 ms.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE
from driver.workloads import run_changes

ROUND_TRIP, CONTROL_ROUND_TRIP = 0.5, 0.05
PROBE_SECONDS = 25


def check_lease():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        round_trip = CONTROL_ROUND_TRIP if IS_CONTROL else ROUND_TRIP
        network.set_round_trip(["host-0"], [*cluster.stores, *cluster.relays], round_trip)
        stop_event = threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, stop_event), daemon=True)
        writer.start()
        prober = Prober(cluster, "host-0", "vm", interval=0.005)
        time.sleep(PROBE_SECONDS)
        prober.stop()
        stop_event.set()
        writer.join()
        drop_count, is_on_probation = len(prober.list_drop_times()), cluster.get_host("host-0")["is_on_probation"]
        return (
            drop_count > 0,
            f"probation: {is_on_probation}; {drop_count} of {len(prober.samples)} packets were dropped",
        )


run_case(check_lease)
