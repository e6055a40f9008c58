#!/usr/bin/env python3
"""While a zone is isolated, fences in the other zones still need the witness sets of removed voters.

Trigger: zone b and its voter are cut off. The operator restores the store's redundancy with `cluster add-voter` and `cluster remove-voter`.
Every host of the other zones has the new witness sets. Later one of the three voters fails, and so does a host of zone c.
Expected (docs/zones.md, Progress: "A silent host elsewhere is waited out as usual"; a minority of the stores may stay down): a change to that
host's VM is acknowledged after about one lease.
Got: 504 until the voter or the zone returns. The old sets are kept for zone b's hosts, and have no majority that the leader reaches.
`cluster fence-witnesses` would need a false attestation, because two of the first set's three members run.
--control: only zone b's voter is cut off.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until
from driver.zone_cluster import ZoneWitnessCluster

CHANGE_TIMEOUT_MS = 30_000


def check_progress():
    cluster = ZoneWitnessCluster()
    cluster.store_pool.append("store-3")
    cluster.do_stores_list_pool = True
    with cluster:
        cluster.create_vm("vm", "host-2", [ALLOW_RULE])
        cluster.stores.remove("store-1")
        if IS_CONTROL:
            cluster.isolate_nodes("store-1")
        else:
            cluster.isolate_zones("b")
            cluster.wait_for_zone_state("b", "isolated")
        cluster.start_nodes("store-3")
        elapsed = wait_until(lambda: cluster.run_cli("cluster", "add-voter", "store-3").returncode == 0, 30, 1)
        require(elapsed is not None, "store-3 was not added within 30 s")
        cluster.run_client("cluster", "remove-voter", "store-1")
        time.sleep(4 * cluster.lease)
        cluster.stop_nodes("store-2", "host-2")
        time.sleep(2)
        path = f"/v1/policies/acme.vm?timeout_ms={CHANGE_TIMEOUT_MS}"
        status, reply, seconds = cluster.send_timed_request("PUT", path, {"rules": []})
        require(status in (200, 504), f"the change returned {status}: {reply}")
        return status != 200, f"the change returned {status} after {seconds:.1f} s: {reply.get('detail', 'enforced')}"


run_case(check_progress)
