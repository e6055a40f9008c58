"""In a cluster that starts again from its initial data directory, old hosts never join if a new host gets a VM first.

Trigger: the voters' disks return to their state just after `store init`, as from a machine image. host-0 keeps running, and
is paused until the new host-1 has joined and got a VM.
Expected: host-0 joins, or the store reports that it has stopped.
Got: the store is ready and reports nothing, while host-0 does not join.
`--control` places no VM on host-1. With `--late`, host-0 is paused for another 31 s, after which the store does not believe it.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.restores import ImagedCluster
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until

JOIN_TIMEOUT_SECONDS = 20


def list_violations():
    with ImagedCluster(relay_count=1, host_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("old", "host-0", [ALLOW_RULE])
        # The new log stays shorter than the one that host-0 knows.
        for index in range(50):
            cluster.call_api("PATCH", "/v1/policies/acme.old", {"add": [{**ALLOW_RULE, "id": f"rule-{index}"}]})
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        nodes = cluster.stores + cluster.witnesses + cluster.relays
        cluster.stop_nodes(*nodes)
        cluster.forget_connections()
        cluster.clear_runtime_directories(*cluster.stores)
        for store in cluster.stores:
            cluster.replace_disk(store, cluster.image if store == "store-0" else None)
        cluster.start_nodes(*nodes)
        cluster.add_host()
        cluster.wait_until_ready(live_host_count=1)
        if not IS_CONTROL:
            cluster.create_vm("new", "host-1", [ALLOW_RULE])
        time.sleep(31 if "--late" in sys.argv else 0)
        cluster.signal_nodes(signal.SIGCONT, "host-0")

        def has_outcome():
            status = cluster.get_status()
            return status.get("suspension") or status.get("live_host_count") == 2

        if wait_until(has_outcome, JOIN_TIMEOUT_SECONDS) is not None:
            return []
        hosts = [host["id"] for host in cluster.call_api("GET", "/v1/hosts")["items"]]
        return [f"after {JOIN_TIMEOUT_SECONDS} s the store lists only {hosts}, and reports no suspension"]


run_case(list_violations)
