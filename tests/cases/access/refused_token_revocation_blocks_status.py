#!/usr/bin/env python3
"""A restarted store node treats a refused `token revoke` as committed, so `cluster status` fails without a leader.

Trigger: `token revoke operator` is refused with 409, because it is the last operator token. Later all store nodes stop, and
one restarts. Expected (Durability, docs/troubleshooting.md): the refusal changed nothing, and `cluster status` names that node's voters.
Got: no status, for as long as there is no leader. --control: no revocation is attempted.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        if not IS_CONTROL:
            result = cluster.run_cli("token", "revoke", "operator")
            require(result.returncode == 4, f"the revocation exited with {result.returncode}, not 4")
            cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
        time.sleep(1)
        cluster.stop_nodes(*cluster.stores)
        cluster.start_nodes("store-0")
        time.sleep(3)
        result = cluster.run_cli("cluster", "status", stores=["store-0"])
        print(f"exit code {result.returncode}\n{result.stdout[:200]}{result.stderr}")
        return ["`cluster status` names no voter without a leader"] * (not cluster.names_voters(result.stderr))


run_case(list_violations)
