#!/usr/bin/env python3
"""A dedicated witness whose id equals a store node's disables that node's witness, so a dead host blocks changes.

Trigger: the three dedicated witnesses have certificates with the role `witness` and the ids of the three store nodes, as
when each id is the name of a machine that runs both. They start after the store nodes. Then one host dies.
Expected: the ids are refused, or a change to the dead host's VM returns 200 within a few leases (Progress, docs/leases.md).
Got: the registrations share one key, so each store node's witness is superseded for the life of its process. Every node
is ready, and the change waits without limit.
--control gives the witnesses ids of their own.
"""

import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE

CHANGE_TIMEOUT_MS = 30000


class SharedIdCluster(Cluster):
    """`witness_ids` maps each dedicated witness to the id in its certificate."""

    def start_witnesses(self, witness_ids):
        directory = self.directory / "witness-certificates"
        result = self.run_command(
            "certificate",
            "issue",
            "--authority-directory",
            self.authority,
            "--output-directory",
            directory,
            "--role",
            "witness",
            *witness_ids.values(),
            check=False,
        )
        if result.returncode == 0:
            for witness, witness_id in witness_ids.items():
                for suffix in ["pem", "key"]:
                    shutil.copy(directory / f"{witness_id}.{suffix}", self.certificates / f"{witness}.{suffix}")
            self.start_nodes(*witness_ids)


def share_ids():
    with SharedIdCluster(relay_count=2, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.start_witnesses(
            {
                f"witness-{index}": f"witness-{index}" if IS_CONTROL else store
                for index, store in enumerate(cluster.stores)
            }
        )
        time.sleep(8)
        statuses = [cluster.send_request("GET", "/readyz", store=store)[0] for store in cluster.stores]
        cluster.stop_nodes("host-0")
        status, reply, seconds = cluster.send_timed_request(
            "PATCH", f"/v1/policies/acme.vm?timeout_ms={CHANGE_TIMEOUT_MS}", {"remove": ["service"]}
        )
        return (
            status != 200,
            f"/readyz returned {statuses}; the change returned {status} after {seconds:.1f} s: {reply.get('detail', reply)}",
        )


run_case(share_ids)
