#!/usr/bin/env python3
"""After a rollback of every voter's disk and of half of the hosts, a revocation is acknowledged while a cut-off host forwards.

Trigger: three dedicated witnesses join, and are cut off together with host-0. The rest of the site loses power. All three
voters and host-1 return with disks from before the witnesses. The rule is then revoked.
Expected (P1, P2, P5): the store stays suspended, or host-0 has stopped forwarding when the revocation returns 200.
Got: every node that the store reaches is exactly as after a power loss with one dead host, and it answers 200 `enforced`.
--control: host-1 keeps its disk.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 10


def list_violations():
    with Cluster(relay_count=1, host_count=2, spare_store_count=0, lease_ms=2000, has_witness_slots=True) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        images = {} if IS_CONTROL else {"host-1": cluster.copy_disk("host-1")}
        for store in cluster.stores:
            cluster.call_api("GET", "/v1/vms/vm", store=store)
        images.update({store: cluster.copy_disk(store) for store in cluster.stores})
        cluster.add_witnesses()
        cluster.wait_until_ready()

        cluster.isolate_nodes("host-0", *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores, *cluster.relays, "host-1")
        cluster.clear_runtime_directories(*cluster.stores)
        for node, image in images.items():
            cluster.replace_disk(node, image)
        cluster.start_nodes(*cluster.stores, *cluster.relays, "host-1")
        wait_until(lambda: cluster.send_request("GET", "/v1/vms/vm?timeout_ms=500")[0] == 200, 25)
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=10000", {"rules": []})
        print("revocation:", status, reply)
        seconds = cluster.measure_forwarding("host-0", "vm", ALLOWED_PORT, OBSERVATION_SECONDS) if status == 200 else 0
        return [f"host-0 forwarded under the revoked rule for {seconds:.0f} of {OBSERVATION_SECONDS} s"] * (seconds > 0)


run_case(list_violations)
