#!/usr/bin/env python3
"""NA3: after a disk loss, a revocation is acknowledged while a cut-off host forwards under the revoked rule.

Trigger: store-2 is down while three dedicated witnesses join. They are then cut off together with host-0. The rest of the
site loses power, and store-0 and store-1 return with empty disks. No operator command is involved. The rule is then revoked.
Expected (P1, P2, P5): the store stays suspended, or host-0 has stopped forwarding when the revocation returns 200.
Got: the recovered log lacks the witness set, so the store fences host-0 only at its own nodes and answers 200 `enforced`.
host-0 renews at the dedicated witnesses and forwards until the partition ends.
--old-disks: the two voters return with disks from before the lost entries, which no voter can tell from intact ones.
A store that installs no set while store-2 is down passes if host-0 then loses its lease, or if it stays suspended.
--all-old-disks: store-2 runs, so the set is installed, and all three voters return with disks from before it.
--control: store-0 and store-1 keep their disks.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 20


def list_violations():
    with Cluster(relay_count=1, host_count=1, spare_store_count=0, lease_ms=2000, has_witness_slots=True) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("GET", "/v1/vms/vm", store="store-2")
        is_total_loss = "--all-old-disks" in sys.argv
        lost_stores = cluster.stores if is_total_loss else ["store-0", "store-1"]
        images = {
            store: cluster.copy_disk(store) for store in lost_stores if is_total_loss or "--old-disks" in sys.argv
        }
        if not is_total_loss:
            cluster.stop_nodes("store-2")
        cluster.add_witnesses()
        has_set = lambda: any(item["kind"] == "dedicated" for item in cluster.get_status()["lease"]["witness_sets"])
        if is_total_loss or wait_until(has_set, 15) is not None:
            cluster.wait_until_ready()
        print("the witnesses are installed:", has_set())

        cluster.isolate_nodes("host-0", *cluster.witnesses)
        cluster.stop_nodes(*lost_stores, *cluster.relays)
        cluster.clear_runtime_directories(*cluster.stores)
        for store in [] if IS_CONTROL else lost_stores:
            cluster.replace_disk(store, images.get(store))
        cluster.start_nodes(*cluster.stores, *cluster.relays)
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
