#!/usr/bin/env python3
"""The API handover moves the leadership to a voter without relays and keeps it there, which blocks every change.

Trigger: the fleet exceeds `--max-hosts`. store-0 and store-1 reach no relay, and cannot connect to the API port of the leader, store-2.
Clients reach that port, and their changes are acknowledged.
Expected (Progress): they still are 20 s later.
Got: after 10 s store-0 or store-1 leads, never hands back, and every change gets 504.
--control: the API port is open.
--outbound: store-2 is the one that reaches no relay, and it cannot connect to the others' API ports. It never hands over.
"""

import itertools
import subprocess
import sys
import time

from driver.addresses import CLIENT_PORT, DRIVER_ADDRESS, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

IS_OUTBOUND = "--outbound" in sys.argv


def check_promise():
    with Cluster(
        relay_count=2,
        host_count=4,
        witness_count=3,
        lease_ms=2000,
        store_flags=["--max-hosts", "1"],
        settle_seconds=1,
        has_metrics=True,
    ) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(host, host, [])
        cluster.run_client("cluster", "transfer-leadership", "store-2")
        time.sleep(2)
        ports, statuses, address = itertools.count(2000), [], get_address("store-2")

        def are_changes_acknowledged():
            body = {"rules": [build_rule("service", next(ports))]}
            paths = [f"/v1/policies/acme.{host}?timeout_ms=1000" for host in cluster.hosts]
            statuses[:] = [cluster.send_request("PUT", path, body, "store-2")[0] for path in paths]
            return set(statuses) == {200}

        if not IS_CONTROL:
            match = f"ip saddr {address}" if IS_OUTBOUND else f"ip saddr != {DRIVER_ADDRESS} ip daddr {address}"
            rule = f"{match} ip daddr != {address}" if IS_OUTBOUND else match
            script = "table ip ports {\nchain input {\ntype filter hook input priority 0;\n"
            script += f"{rule} tcp dport {CLIENT_PORT} drop;\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        require(are_changes_acknowledged(), f"the changes before the partition returned {statuses}")
        stores = ["store-2"] if IS_OUTBOUND else ["store-0", "store-1"]
        links = [(store, relay) for store in stores for relay in cluster.relays]
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(20)
        elapsed_seconds = wait_until(are_changes_acknowledged, 20)
        leaders = [store for store in cluster.stores if cluster.read_metrics(store)["raft_is_leader"]]
        return elapsed_seconds is None, f"{leaders} leads, and the last changes returned {statuses}"


run_case(check_promise)
