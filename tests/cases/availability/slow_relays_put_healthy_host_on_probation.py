"""The links between the dedicated relays and the store nodes get a round trip of 700 ms. Every link of the hosts is healthy.

Expected: the host stays off probation and drops no permitted packet. Control: those links are cut instead."""

import itertools
import os
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import read_clock

ROUND_TRIP = float(os.environ.get("ROUND_TRIP", 0.7))


def check_traffic():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        prober = Prober(cluster, "host-0", "vm", interval=0.005)
        network.set_round_trip(cluster.relays, cluster.stores, ROUND_TRIP, loss_rate=int(IS_CONTROL))
        start, probation_time = read_clock(), None
        for port in itertools.count(2000):
            if read_clock() > start + 25:
                break
            cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [ALLOW_RULE, build_rule("other", port)]})
            if probation_time is None and cluster.get_host("host-0")["is_on_probation"]:
                probation_time = round(read_clock() - start, 1)
            time.sleep(0.2)
        prober.stop()
        drop_count, host = len(prober.list_drop_times()), cluster.get_host("host-0")
        return bool(drop_count or probation_time), (
            f"probation began after {probation_time} s; {drop_count} of {len(prober.samples)} permitted packets "
            f"were dropped; causes: {host.get('dropped_vm_seconds_by_cause')}; relay: {host['relay']}"
        )


run_case(check_traffic)
