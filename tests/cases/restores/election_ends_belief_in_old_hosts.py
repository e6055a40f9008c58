#!/usr/bin/env python3
"""A store that starts again from its initial image stops believing old hosts at its first change of leader, not after 30 s.

Trigger: the voters' disks return to their state after `store init`. Within seconds a client writes one policy and the leadership
moves. The old host-0, which was paused, then connects, less than 30 s after the start.
Expected (docs/store.md: "It believes a host that it does not list for 30 s"): the store stops, and reports the loss.
Got: host-0 drops its VM and joins, and the store reports nothing. --control: the leadership does not move.
--placed: a new host also gets a VM before the leadership moves.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.restores import ImagedCluster
from driver.rules import ALLOW_RULE
from driver.waiting import read_clock, wait_until

BELIEF_SECONDS = 30
IS_PLACED = "--placed" in sys.argv


def list_violations():
    with ImagedCluster(relay_count=1, host_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("old", "host-0", [ALLOW_RULE])
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        nodes = cluster.stores + cluster.witnesses + cluster.relays
        cluster.stop_nodes(*nodes)
        cluster.forget_connections()
        cluster.clear_runtime_directories(*cluster.stores)
        for store in cluster.stores:
            cluster.replace_disk(store, cluster.image if store == "store-0" else None)
        start = read_clock()
        cluster.start_nodes(*nodes)
        if IS_PLACED:
            cluster.add_host()
        new_host_count = int(IS_PLACED)
        cluster.wait_until_ready(live_host_count=new_host_count)
        if IS_PLACED:
            cluster.create_vm("placed", "host-1", [ALLOW_RULE])
        cluster.call_api("PUT", "/v1/policies/acme.new", {"rules": []})
        if not IS_CONTROL:
            leader = cluster.get_status()["leader"]
            cluster.run_client("cluster", "transfer-leadership", next(it for it in cluster.stores if it != leader))
        cluster.signal_nodes(signal.SIGCONT, "host-0")

        def has_outcome():
            status = cluster.get_status()
            return status.get("suspension") or status.get("live_host_count") == new_host_count + 1

        require(wait_until(has_outcome, 15) is not None, "host-0 neither joined nor stopped the store")
        elapsed_seconds = read_clock() - start
        require(elapsed_seconds < BELIEF_SECONDS, f"the scenario took {elapsed_seconds:.0f} s")
        if cluster.get_status().get("suspension"):
            return []
        return [f"host-0 dropped its VM and joined {elapsed_seconds:.0f} s after the start; the store reports no loss"]


run_case(list_violations)
