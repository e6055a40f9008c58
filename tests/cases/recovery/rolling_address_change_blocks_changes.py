#!/usr/bin/env python3
"""Two witnesses get new addresses one at a time, each after /readyz, and a dead host then blocks changes without limit.

Trigger: host-1 is dead. witness-0 and witness-1 restart at new addresses, as "Restart or upgrade" in docs/operations.md
says: one node at a time, waiting for /readyz. With --voters, store-1 and store-2 move instead.
Expected (Progress): the change is acknowledged after about one lease, since every witness and voter runs.
Got: /readyz succeeds while the old set still lists the old address, so that set loses its majority and is never dropped.
--control: each step also waits until every witness set is current and healthy.
"""

import signal
import sys
import time

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

DO_VOTERS_MOVE = "--voters" in sys.argv
MOVED_NODES = ["store-1", "store-2"] if DO_VOTERS_MOVE else ["witness-0", "witness-1"]


def get_new_endpoint(node):
    return f"{get_address(node)}:{LINK_PORT + 10}"


class MovingCluster(Cluster):
    moved_nodes = ()

    def build_command(self, node):
        command = super().build_command(node)
        for moved in self.moved_nodes:
            command = [part.replace(f"{get_address(moved)}:{LINK_PORT}", get_new_endpoint(moved)) for part in command]
        return command

    def list_sets(self):
        return self.get_status().get("lease", {}).get("witness_sets", [])

    def are_sets_settled(self):
        sets = self.list_sets()
        return sets and all(
            item["state"] == "current" and all(m["is_healthy"] for m in item["members"]) for item in sets
        )


def list_violations():
    with MovingCluster(
        relay_count=0, host_count=3, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        cluster.create_vm("vm", "host-1", [build_rule("allow", 1000)])
        if wait_until(cluster.are_sets_settled, 40) is None:
            raise RuntimeError("the initial witness sets did not settle")
        cluster.stop_nodes("host-1")
        # The voters' set is replaced at once, so that variant needs a host whose lease has not yet ended.
        time.sleep(0 if DO_VOTERS_MOVE else 3 * cluster.lease)
        for node in MOVED_NODES:
            cluster.stop_nodes(node, signal_number=signal.SIGTERM)
            cluster.moved_nodes += (node,)
            cluster.start_nodes(node)
            if wait_until(lambda node=node: cluster.fetch_monitoring(node, "/readyz")[0] == 200, 40) is None:
                raise RuntimeError(f"{node} is not ready")
            if IS_CONTROL and wait_until(cluster.are_sets_settled, 40) is None:
                raise RuntimeError(f"the sets did not settle after {node} moved")
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=30000", {"rules": []})
        print(cluster.run_cli("cluster", "status").stdout)
        return [f"the change returned {status} after 30 s: {reply.get('detail')}"] * (status != 200)


run_case(list_violations)
