#!/usr/bin/env python3
"""A takeover puts a healthy distant host on probation, and the next one makes it drop permitted traffic.

Trigger: host-0 is 500 ms from the store nodes, relays and witnesses, and the rules of its VM change continuously. Its
agent is replaced with `local restart` three times, 9 s apart.
Expected (P6, docs/leases.md): a takeover drops no permitted traffic, and a single one never leads to probation.
Got: the first takeover leads to probation, and each later one drops all traffic for a while.
--control: no takeover.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE
from driver.waiting import read_clock
from driver.workloads import run_changes

ROUND_TRIP = 0.5
WARMUP_SECONDS, TAKEOVER_INTERVAL_SECONDS, TAKEOVER_COUNT = 10, 9, 3


def check_takeovers():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        network.set_round_trip(["host-0"], [*cluster.stores, *cluster.relays, *cluster.witnesses], ROUND_TRIP)
        stop_event = threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, stop_event), daemon=True)
        writer.start()
        time.sleep(WARMUP_SECONDS)
        print("probation before the takeovers:", cluster.get_host("host-0")["is_on_probation"])
        prober, probation_states, drop_counts = Prober(cluster, "host-0", "vm", interval=0.005), [], []
        for _ in range(TAKEOVER_COUNT):
            start = read_clock()
            if not IS_CONTROL:
                cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-0"))
            time.sleep(TAKEOVER_INTERVAL_SECONDS)
            probation_states.append(cluster.get_host("host-0")["is_on_probation"])
            drop_counts.append(sum(sent_at >= start for sent_at in prober.list_drop_times()))
        prober.stop()
        stop_event.set()
        writer.join()
        return (
            any(drop_counts) or probation_states[0],
            f"after each step, probation: {probation_states}; dropped packets: {drop_counts} of {len(prober.samples)}",
        )


run_case(check_takeovers)
