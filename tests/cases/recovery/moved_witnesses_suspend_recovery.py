"""Dedicated witnesses that return from a power loss with new addresses leave the store suspended until an operator acts.

Trigger: the voters and the dedicated witnesses lose power. All return, the witnesses with new IP addresses.
Expected: the store serves after one maximum lease, as it does if the voters have new addresses.
Got: it waits for the witnesses at their old addresses, until `cluster fence-witnesses`.
`--control` keeps the addresses.
"""

from driver.addresses import SUBNETS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

SERVICE_TIMEOUT_SECONDS = 45


def check_promise():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [])
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        cluster.clear_runtime_directories(*cluster.stores)
        if not IS_CONTROL:
            SUBNETS["witness"] = 5
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores, *cluster.witnesses)
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0] == 200
        )
        seconds = wait_until(can_write, SERVICE_TIMEOUT_SECONDS, 0.2)
        if seconds is not None:
            return False, f"the store served a write after {seconds:.1f} s"
        suspension = cluster.get_status().get("suspension") or ""
        require("witness-" in suspension, f"the store does not wait for a dedicated witness: {suspension!r}")
        return True, f"no write for {SERVICE_TIMEOUT_SECONDS} s; suspension: {suspension}"


run_case(check_promise)
