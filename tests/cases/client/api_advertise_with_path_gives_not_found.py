#!/usr/bin/env python3
"""A store node accepts an `api-advertise` with a path or without a port, and its followers then answer 404 or 503.

Trigger: the leader has --api-advertise https://HOST:7443/v1 (--no-port: https://HOST).
Expected (CHANGELOG: "Give https://HOST:PORT. A store node refuses anything else"; Linearizability): it does not start, or forwarding works.
Got: every node is ready, and a follower answers 404 to GET and DELETE of a VM that forwards. --control: a correct URL.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def list_violations():
    url = "https://127.1.0.1" + (":7443" if IS_CONTROL else "" if "--no-port" in sys.argv else ":7443/v1")
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes("store-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("store-0", flags=["--api-advertise", url])
        if wait_until(lambda: cluster.processes["store-0"].poll() is not None, 3) is not None:
            require("api-advertise" in cluster.read_log("store-0"), "store-0 exited for another reason")
            return []

        def is_leading():
            cluster.run_cli("cluster", "transfer-leadership", "store-0", "--timeout-ms", "2000")
            return cluster.read_metrics("store-0").get("store_is_leader") == 1

        require(wait_until(is_leading, 20) is not None, "store-0 did not become the leader")
        statuses = {
            method: cluster.send_request(method, "/v1/vms/web", store="store-1")[0] for method in ("GET", "DELETE")
        }
        is_forwarded = cluster.is_forwarded("host-0", "web", 1000)
        return [f"a follower answers {statuses}, and the VM forwards: {is_forwarded}"] * (
            set(statuses.values()) != {200}
        )


run_case(list_violations)
