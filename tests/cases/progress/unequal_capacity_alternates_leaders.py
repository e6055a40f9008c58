"""The leadership alternates without end between two voters that count the store nodes' capacity differently.

Trigger: three store nodes have the capacity for the fleet, and two do not. store-0 reaches neither the relays nor store-1. The API
ports of store-1 and store-2 are blocked.
Expected (docs/architecture.md): the handovers for the API and for relays never alternate.
Got: store-2 hands over to store-0, which hands back, every 14 s.
`--control` leaves the link between store-0 and store-1 open.
"""

import subprocess
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

OBSERVATION_SECONDS, HANDOVER_LIMIT = 60, 4


def check_promise():
    with Cluster(
        relay_count=2,
        host_count=3,
        witness_count=3,
        lease_ms=2000,
        store_flags=["--max-hosts", "1"],
        settle_seconds=1,
        has_metrics=True,
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-2")
        links = [("store-0", node) for node in [*cluster.relays, *([] if IS_CONTROL else ["store-1"])]]
        cluster.block_links(links + [link[::-1] for link in links])
        script = "table ip ports {\nchain input {\ntype filter hook input priority 0;\n"
        script += (
            f"ip daddr {{ {get_address('store-1')}, {get_address('store-2')} }} tcp dport {CLIENT_PORT} drop;\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        start, changes = time.monotonic(), []
        while time.monotonic() - start < OBSERVATION_SECONDS:
            leaders = [store for store in cluster.stores if cluster.read_metrics(store)["raft_is_leader"]]
            if len(leaders) == 1 and (not changes or changes[-1][1] != leaders[0]):
                changes.append((round(time.monotonic() - start), leaders[0]))
            time.sleep(0.1)
        return len(changes) - 1 > HANDOVER_LIMIT, f"seconds and leaders: {changes}"


run_case(check_promise)
