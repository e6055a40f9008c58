#!/usr/bin/env python3
"""P1, P2, P5: a revocation that is sent AFTER two stores lose their disks must not be acknowledged unless it is enforced.

store-2 is down during 500 writes. Then store-0 and store-1 return with old disks (or empty ones, with the argument `empty`).
Losing the 500 writes is documented, and is not judged here. Refusing to recover also passes; the stores do that
with the argument `control`, which keeps their high-water marks.
"""

import sys
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

OBSERVATION_SECONDS = 20


def check_case():
    with Cluster() as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        images = {} if "empty" in sys.argv else {store: cluster.copy_disk(store) for store in cluster.stores[:2]}
        cluster.stop_nodes("store-2")
        for index in range(500):
            cluster.call_api("PUT", "/v1/policies/acme.unrelated", {"rules": [build_rule("rule", 1 + index)]})
        time.sleep(1.5)
        cluster.stop_nodes("store-0", "store-1")
        if "control" not in sys.argv:
            cluster.clear_runtime_directories("store-0", "store-1")
        for store in cluster.stores[:2]:
            cluster.replace_disk(store, images.get(store))
        cluster.start_nodes(*cluster.stores)
        wait_until(cluster.get_status, 20)
        time.sleep(3)

        status, reply = cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=15000", {"rules": []})
        print("revocation:", status, reply)
        stale_seconds = 0
        if status == 200:
            stale_seconds = cluster.measure_forwarding("host-0", "web", 22, OBSERVATION_SECONDS)
            print("probe (verdict, epoch, version):", cluster.send_probe("host-0", "web", 22))
            print("host-0:", cluster.call_api("GET", "/v1/hosts/host-0"))
            print(
                "store revision:",
                cluster.get_status()["revision"],
                "relay lags:",
                [relay["lag"] for relay in cluster.get_status()["relays"]],
            )
    return (
        stale_seconds > 0,
        f"seconds forwarded under the revoked rule after 200 enforced (observed for {OBSERVATION_SECONDS}): {stale_seconds:.1f}",
    )


run_case(check_case)
