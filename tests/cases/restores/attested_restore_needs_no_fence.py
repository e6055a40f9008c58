#!/usr/bin/env python3
"""`attest_restore` in fault_driver.py runs every `fence-witnesses` that is printed, so no case notices a needless one.

Expected (J10, C13): after a restore with --confirm-stopped, whose hosts and witnesses all return, the store serves within
45 s without any `cluster fence-witnesses`.
"""

import time

from fault_driver import build_rule, wait_until
from known_driver import run_check
from operator_driver import OperatorCluster

RESTORE_TIMEOUT_SECONDS = 45


def list_violations():
    with OperatorCluster() as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.restore_backup(cluster.take_backup("backup"), "--confirm-stopped")
        time.sleep(2 * cluster.lease)
        if wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), RESTORE_TIMEOUT_SECONDS) is None:
            return [f"no traffic passes; the suspension is {cluster.get_status().get('suspension')!r}"]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
        return ["a revoked rule is in force"] * cluster.is_forwarded("host-0", "web", 1000)


run_check(list_violations)
