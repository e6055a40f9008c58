#!/usr/bin/env python3
"""After every voter's disk is rolled back, a revocation is acknowledged while a cut-off host forwards under the revoked rule.

Trigger: host-1 is down while three dedicated witnesses start, and get 10 s to form a set. They are then cut off together
with host-0. The rest of the site loses power, all three voters return with disks from before the witnesses, and host-1
returns. The rule is then revoked.
Expected (P1, P2, P5): the store stays suspended, or host-0 has stopped forwarding when the revocation returns 200.
Got: no node that the store reaches knows of a lost entry, so it sees a power loss with one dead host, and answers 200 `enforced`.
--control: store-2 keeps its disk.
--later-host: a third host joins after the disks were copied, and is cut off too.
--third-host: a third host runs from the start, so the set must be installed, and it loses power with the site.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 10
INSTALLATION_TIMEOUT_SECONDS = 10


def list_violations():
    third_hosts = ["host-2"] * ("--third-host" in sys.argv)
    with Cluster(
        relay_count=1, host_count=2 + len(third_hosts), spare_store_count=0, lease_ms=2000, has_witness_slots=True
    ) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.stop_nodes("host-1")
        for store in cluster.stores:
            cluster.call_api("GET", "/v1/vms/vm", store=store)
        images = {store: cluster.copy_disk(store) for store in cluster.stores[: 2 if IS_CONTROL else 3]}
        later_hosts = [cluster.add_host()] if "--later-host" in sys.argv else []
        wait_until(lambda: all(cluster.send_request("GET", f"/v1/hosts/{host}")[0] == 200 for host in later_hosts), 10)
        cluster.add_witnesses()
        is_installed = wait_until(lambda: cluster.has_dedicated_set(), INSTALLATION_TIMEOUT_SECONDS) is not None
        print("the set is installed:", is_installed)
        if is_installed or third_hosts:
            cluster.wait_until_ready(live_host_count=len(cluster.hosts) - 1)

        cluster.isolate_nodes("host-0", *later_hosts, *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores, *cluster.relays, *third_hosts)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in images.items():
            cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores, *cluster.relays, "host-1", *third_hosts)
        wait_until(lambda: cluster.send_request("GET", "/v1/vms/vm?timeout_ms=500")[0] == 200, 25)
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=10000", {"rules": []})
        print("revocation:", status, reply)
        stale_seconds = (
            cluster.measure_forwarding("host-0", "vm", ALLOWED_PORT, OBSERVATION_SECONDS) if status == 200 else 0
        )
        return [f"host-0 forwarded under the revoked rule for {stale_seconds:.0f} of {OBSERVATION_SECONDS} s"] * (
            stale_seconds > 0
        )


run_case(list_violations)
