"""Voters that return from a power loss with new addresses elect a leader, and then stay suspended without limit.

Trigger: all three voters reboot with their disks, and get new IP addresses (DHCP, containers, a moved rack). `--stores`
lists the new addresses.
Expected (C8, B15, C9): the voters find each other, and the store serves after one maximum lease with no operator action.
Got: every node is ready, and every write gets 503 `history-unverified`. The store waits for the witnesses store-0,
store-1 and store-2 and says "start them", although all three run and are registered.
`--control` keeps the addresses.
"""

import threading
import time

import fault_driver
from store_driver import StoreCluster, run_case, wait_until

SERVICE_TIMEOUT_SECONDS = 60


def check_case(is_control):
    with StoreCluster() as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": []})
        time.sleep(3)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if not is_control:
            fault_driver.SUBNETS["store"] = 5
            for store in cluster.stores:
                for extension in ("pem", "key"):
                    (cluster.certificates / f"{store}.{extension}").unlink()
                cluster.run_command(
                    "certificate",
                    "issue",
                    "--authority-directory",
                    cluster.certificates,
                    "--role",
                    "store",
                    "--name",
                    fault_driver.get_address(store),
                    store,
                )
        cluster.connections = threading.local()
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
