#!/usr/bin/env python3
"""A restore on the voters' former machines must not trust a host that was waited out.

Trigger: each voter moves to a new machine in turn, with its id, address and data directory. Another --runtime-directory stands for
that machine. host-0 is then cut off, and a quarantine is enforced. The store is restored on the former machines, which have not rebooted.
Expected (docs/operations.md, Reconcile): the command names host-0 and exits with 1. --control: the store is restored on the new machines.
--only-host: there is no other host, whose lease would show that the store outlasted that of host-0, so the command must exit with 1
until the lost changes are accepted.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


class MovingCluster(Cluster):
    moved_stores = frozenset()

    def build_command(self, node):
        command = super().build_command(node)
        if node in self.moved_stores:
            command[command.index("--runtime-directory") + 1] += "-new-machine"
        return command


def list_violations():
    with MovingCluster(
        relay_count=1,
        host_count=1 if "--only-host" in sys.argv else 2,
        witness_count=3,
        lease_ms=2000,
        settle_seconds=1,
        has_metrics=True,
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            cluster.moved_stores |= {store}
            cluster.start_nodes(store)
            is_ready = wait_until(lambda node=store: cluster.fetch_monitoring(node, "/readyz")[0] == 200, 30)
            require(is_ready is not None, f"{store} is not ready")
        cluster.wait_until_ready()
        backup_file = cluster.take_backup("backup")
        cluster.isolate_nodes("host-0")
        print(cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]}))
        time.sleep(2 * cluster.lease)
        if not IS_CONTROL:
            cluster.moved_stores = frozenset()
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        flags = [] if "--only-host" in sys.argv else cluster.build_acceptance_flags()
        result = cluster.run_cli("cluster", "reconcile", *flags, input_text="yes\n")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        is_lost = result.returncode == 0 and cluster.is_forwarded("host-0", "web", 1000)
        return ["exit code 0, and host-0 forwards for the quarantined VM"] * is_lost


run_case(list_violations)
