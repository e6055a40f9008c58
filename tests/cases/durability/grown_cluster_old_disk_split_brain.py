"""The first voter of a cluster that grew from one voter leads alone when it returns with an old disk.

Trigger: a cluster of one voter grows to three with the new addresses in `--stores` only on the new nodes.
If `add-voter` refuses that, the first voter's list is extended, as the refusal asks.
The first voter reboots with a copy of its disk from before the growth, and cannot reach the other two for some seconds.
Those two keep their disks and their processes.
Expected (docs/store.md, Durability, Linearizability): the node with the old disk serves nothing until it is admitted, and no acknowledged write is lost.
Got: it elects itself, answers reads from the old state, and acknowledges writes while the majority also does.
After the partition, the replicas differ for good, and the result of a read depends on which node leads.
With `--no-partition`, its replica diverges too, and it logs `history-stopped` once it leads.
`--control` takes the copy after the growth.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

FIRST, SECOND, THIRD = "store-0", "store-1", "store-2"
PARTITION_SECONDS = 12


def check_case():
    has_partition = "--no-partition" not in sys.argv
    store_lists = {FIRST: [FIRST], SECOND: [FIRST, SECOND, THIRD], THIRD: [FIRST, SECOND, THIRD]}
    with StoreCluster(store_count=1, pool_size=3, store_lists=store_lists) as cluster:

        def put_policy(name, store):
            return cluster.send_request(
                "PUT", f"/v1/policies/acme.{name}?timeout_ms=1000", {"rules": build_rules(1)}, store
            )[0]

        def get_policy(name, store):
            return cluster.send_request("GET", f"/v1/policies/acme.{name}?timeout_ms=1000", store=store)[0]

        image = cluster.copy_disk(FIRST)
        cluster.start_nodes(SECOND, THIRD)
        if cluster.send_request("PUT", f"/v1/cluster/voters/{SECOND}")[0] == 409:
            store_lists[FIRST] = [FIRST, SECOND, THIRD]
            cluster.stop_nodes(FIRST)
            cluster.start_nodes(FIRST)
            cluster.forget_connections()
            cluster.wait_until_ready(timeout=40)
        for store in (SECOND, THIRD):
            cluster.call_api("PUT", f"/v1/cluster/voters/{store}")
        cluster.stores = [FIRST, SECOND, THIRD]
        cluster.wait_until_ready(timeout=40)
        if IS_CONTROL:
            image = cluster.copy_disk(FIRST)
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": build_rules(1)})

        cluster.stop_nodes(FIRST)
        cluster.clear_runtime_directories(FIRST)
        cluster.replace_disk(FIRST, image)
        if has_partition:
            cluster.isolate_nodes(FIRST)
        cluster.start_nodes(FIRST)
        violations, acknowledged = [], ["before"]
        cluster.call_api("PUT", "/v1/policies/acme.majority", {"rules": build_rules(1)}, SECOND)
        acknowledged.append("majority")
        if has_partition and wait_until(lambda: put_policy("minority", FIRST) == 200, PARTITION_SECONDS) is not None:
            acknowledged.append("minority")
            violations.append(f"the isolated {FIRST} acknowledged a write")
        if get_policy("before", FIRST) == 404:
            violations.append(f"{FIRST} answered 404 for an acknowledged policy")

        cluster.block_links([])
        time.sleep(15)
        for store in cluster.stores:
            # Requests run on the leader, so each replica is read while it leads.
            transfer = lambda: (
                cluster.send_request("PUT", "/v1/cluster/leader?timeout_ms=2000", {"leader": store}, store)[0] == 200
            )
            is_leader = wait_until(transfer, 5) is not None
            statuses = {name: get_policy(name, store) for name in acknowledged}
            print(f"{store}: running {cluster.is_running(store)}, leads {is_leader}, {statuses}")
            violations += [
                f"{store} lacks the acknowledged acme.{name}" for name, status in statuses.items() if status == 404
            ]
        violations += [
            f"{store} has stopped the store"
            for store in cluster.stores
            if "the store has stopped" in cluster.read_log(store)
        ]
        return bool(violations), "; ".join(
            violations
        ) or "the node with the old disk served nothing, and no write is lost"


run_case(check_case)
