"""A host that joined after the backup returns after the review of a restore, and nothing asks for another reconciliation.

Trigger: the host is cut off during the restore, and its relay restarts, so no node knows of it when the lost changes are accepted.
Expected (docs/operations.md, Back up and restore): once it returns, `cluster status` asks for a reconciliation, which ends that.
--control: the host is a new one, which had no session before the restore. The review must stay closed.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require


def list_violations():
    with Cluster(store_count=1, relay_count=1, host_count=1, witness_count=3, lease_ms=2000) as cluster:
        is_review_open = lambda: "--accept-lost-changes" in cluster.run_client("cluster", "status").stdout
        backup_file = cluster.take_backup("backup")
        if not IS_CONTROL:
            new_host = cluster.add_host()
            cluster.wait_until_ready()
            cluster.isolate_nodes(new_host)
        cluster.restore_backup(backup_file, "--confirm-stopped", restarted_nodes=[*cluster.relays, *cluster.witnesses])
        cluster.wait_until_ready(live_host_count=1)
        result = cluster.run_reconciliation()
        require(result.returncode == 0 and not is_review_open(), f"the review has not ended: {result.stderr}")
        cluster.block_links([])
        if IS_CONTROL:
            cluster.add_host()
            cluster.wait_until_ready()
            return ["a host without an earlier session has reopened the review"] * is_review_open()
        cluster.wait_until_ready()
        if not is_review_open():
            return ["the review stays closed after the host has returned"]
        result = cluster.run_reconciliation()
        return [f"another run has not ended the review: {result.stderr}"] * (result.returncode != 0 or is_review_open())


run_case(list_violations)
