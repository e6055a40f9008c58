"""With a well-formed but wrong `api-advertise` on the leader, the followers are ready and refuse every request.

Trigger: each store node advertises the URL of the next one.
Expected (docs/operations.md): a node that cannot serve requests fails `/readyz`, so that a load balancer avoids it.
Got: each follower answers 503 "a majority of the store's voters must run", and `/readyz` with 200.
`--control`: the URLs are right.
"""

import signal
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_readiness():
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:
        stores = list(cluster.stores)
        cluster.stop_nodes(*stores, signal_number=signal.SIGTERM)
        for store, next_store in zip(stores, stores[1:] + stores[:1], strict=True):
            address = get_address(store if IS_CONTROL else next_store)
            cluster.start_nodes(store, flags=["--api-advertise", f"https://{address}:{CLIENT_PORT}"])
        time.sleep(8)
        cluster.forget_connections()
        statuses = {store: cluster.send_request("GET", "/v1/vms?timeout_ms=3000", store=store)[0] for store in stores}
        if list(statuses.values()).count(200) != (len(stores) if IS_CONTROL else 1):
            raise RuntimeError(f"the nodes answer {statuses}")
        violations = []
        for store, status in statuses.items():
            readiness = cluster.fetch_monitoring(store, "/readyz")[0]
            if (readiness == 200) != (status == 200):
                violations.append(f"{store} answers {status} while /readyz is {readiness}")
        return violations


run_case(check_readiness)
