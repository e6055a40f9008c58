"""Voters that return from a power loss with new addresses elect a leader, and then stay suspended without limit.

Trigger: all three voters reboot with their disks, and get new IP addresses (DHCP, containers, a moved rack). `--stores`
lists the new addresses.
Expected (docs/store.md, Recovery): the voters find each other, and the store serves after one maximum lease with no operator action.
Got: every node is ready, and every write gets 503 `history-unverified`. The store waits for the witnesses store-0,
store-1 and store-2 and says "start them", although all three run and are registered.
`--control` keeps the addresses.
"""

import time

from driver.addresses import SUBNETS, get_address
from driver.case import IS_CONTROL, run_case
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

SERVICE_TIMEOUT_SECONDS = 60


def check_case():
    with StoreCluster() as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": []})
        time.sleep(3)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if not IS_CONTROL:
            SUBNETS["store"] = 5
            for store in cluster.stores:
                for extension in ("pem", "key"):
                    (cluster.certificates / f"{store}.{extension}").unlink()
                cluster.issue_certificates("store", "--name", get_address(store), store)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0] == 200
        )
        seconds = wait_until(can_write, SERVICE_TIMEOUT_SECONDS)
        if seconds is not None:
            return False, f"the store served a write after {seconds:.1f} s"
        return True, (
            f"no write for {SERVICE_TIMEOUT_SECONDS} s; ready: {list(map(cluster.is_ready, cluster.stores))}; "
            f"suspension: {cluster.get_status().get('suspension')}"
        )


run_case(check_case)
