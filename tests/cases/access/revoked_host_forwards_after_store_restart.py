#!/usr/bin/env python3
"""Trigger: two certificates are revoked, with other writes in between. The second is a host's, which stops forwarding. A follower
then restarts, and applies its log again.
Expected: the revoked host stays refused, and forwards nothing (docs/security.md).
Got: while the follower has applied only the first revocation, it accepts the host, which gets its rules and a lease. The host
then keeps forwarding without a link to any relay.
Control: the same restarts without the first revocation.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

BULK_LOAD_COUNT, VM_COUNT = 60, 10_000
RESTART_DURATION_SECONDS = 55


def check_revocation():
    with Cluster(
        relay_count=0, host_count=4, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [build_rule("service", 1000)])
        for index in range(BULK_LOAD_COUNT):
            if index == BULK_LOAD_COUNT // 6 and not IS_CONTROL:
                cluster.run_client("cluster", "revoke-certificate", cluster.get_serial("store-3"))
            vms = [
                {"id": f"unplaced-{number}", "tenant": f"tenant-{index}", "policies": []} for number in range(VM_COUNT)
            ]
            cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        list_forwarding_hosts = lambda: [
            host for host in cluster.hosts if cluster.is_forwarded(host, f"vm-{host}", 1000)
        ]
        for host in cluster.hosts:
            cluster.run_client("cluster", "revoke-certificate", cluster.get_serial(host))
        if wait_until(lambda: not list_forwarding_hosts(), 15) is None:
            raise RuntimeError("a revoked host forwards before any restart")

        deadline, restart_count = time.monotonic() + RESTART_DURATION_SECONDS, 0
        while time.monotonic() < deadline and not list_forwarding_hosts():
            leader = cluster.get_status()["leader"]
            follower = [store for store in cluster.stores if store != leader][restart_count % 2]
            cluster.stop_nodes(follower, signal_number=signal.SIGTERM)
            cluster.start_nodes(follower)
            restart_count += 1
            revision = cluster.read_metrics(leader)["store_revision"]
            wait_until(lambda: cluster.read_metrics(follower).get("store_revision", 0) >= revision, 20)
            time.sleep(1)
        print(f"after {restart_count} restarts, these revoked hosts forward: {list_forwarding_hosts()}")
        if not list_forwarding_hosts():
            return []
        time.sleep(20)
        hosts = list_forwarding_hosts()
        return [
            f"the revoked {host} forwards again, and still does 20 s later (the lease is 2 s)" for host in hosts
        ] or ["a revoked host forwarded again for a time"]


run_case(check_revocation)
