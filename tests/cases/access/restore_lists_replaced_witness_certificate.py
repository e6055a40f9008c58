#!/usr/bin/env python3
"""After a restore with a long suspension, `cluster certificates` keeps listing the replaced serials of witnesses and relays.

Trigger: the witnesses' and relays' certificates are rotated after the backup. After the restore, a host returns only after 150 s,
so the store stays suspended for that long.
Expected (docs/security.md: "`cluster certificates` lists each node's serial"): 35 s after the store serves, which exceeds
the servers' report interval of 30 s, it lists their serials. --control: the host is not late.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


def list_outdated_nodes(cluster, serials):
    listed_serials = {item["serial"] for item in cluster.call_api("GET", "/v1/certificates")["items"]}
    return [node for node, serial in serials.items() if serial not in listed_serials]


def list_violations():
    with Cluster(host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        nodes = [*cluster.witnesses, *cluster.relays]
        time.sleep(3)
        backup_file = cluster.take_backup("backup")
        cluster.rotate_certificates(*nodes)
        serials = {node: cluster.get_serial(node) for node in nodes}
        require(wait_until(lambda: not list_outdated_nodes(cluster, serials), 20) is not None, "no rotation is listed")
        cluster.isolate_nodes("host-0")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        time.sleep(0 if IS_CONTROL else 150)
        cluster.block_links([])
        require(
            wait_until(lambda: cluster.get_status().get("live_host_count"), 90) is not None, "host-0 has no session"
        )
        wait_until(lambda: not list_outdated_nodes(cluster, serials), 35, 1)
        return [f"the replaced serial of {node} is listed" for node in list_outdated_nodes(cluster, serials)]


run_case(list_violations)
