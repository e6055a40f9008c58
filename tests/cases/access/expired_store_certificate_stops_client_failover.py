#!/usr/bin/env python3
"""Trigger: one follower of three store nodes is cut off from the other nodes until its certificate expires. It keeps running.
Expected: commands fail over to the two healthy nodes (docs/cli.md: "A command fails over between them"; docs/store.md, Progress).
Got: every command whose first URL names that node fails with exit code 1, including writes and `cluster status`.
Control: the same follower is cut off with a certificate that stays valid.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

VALIDITY_SECONDS = 8


def check_failover():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-1")
        cluster.rotate_certificates("--validity", "1h" if IS_CONTROL else f"{VALIDITY_SECONDS}s", "store-0")
        cluster.read_metrics("store-0")
        cluster.isolate_nodes("store-0")
        time.sleep(VALIDITY_SECONDS + 3)
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text("[]")
        healthy_result = cluster.run_cli("policy", "apply", "acme.first", rule_file, stores=cluster.stores[1:])
        if healthy_result.returncode != 0:
            raise RuntimeError(f"the two healthy nodes do not serve: {healthy_result.stderr}")
        violations = []
        for arguments in [
            ("policy", "apply", "acme.second", rule_file),
            ("cluster", "status"),
            ("cluster", "backup", cluster.directory / "backup"),
            ("audit", "list"),
        ]:
            result = cluster.run_cli(*arguments)
            print(f"{arguments[:2]} with all three URLs: exit code {result.returncode} {result.stderr.strip()}")
            if result.returncode != 0:
                violations.append(f"`{' '.join(arguments[:2])}` exits with {result.returncode}")
        return violations


run_case(check_failover)
