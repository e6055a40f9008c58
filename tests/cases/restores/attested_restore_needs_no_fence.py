#!/usr/bin/env python3
"""`attest_restore` of the driver runs every `fence-witnesses` that is printed, so no case notices a needless one.

Expected (docs/operations.md, docs/store.md): after a restore with --confirm-stopped, whose hosts and witnesses all return, the store serves within
45 s without any `cluster fence-witnesses`.
"""

import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

RESTORE_TIMEOUT_SECONDS = 45


def list_violations():
    with Cluster(witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.restore_backup(cluster.take_backup("backup"), "--confirm-stopped", "--resume-with-old-rules")
        time.sleep(2 * cluster.lease)
        if wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), RESTORE_TIMEOUT_SECONDS) is None:
            return [f"no traffic passes; the suspension is {cluster.get_status().get('suspension')!r}"]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
        return ["a revoked rule is in force"] * cluster.is_forwarded("host-0", "web", 1000)


run_case(list_violations)
