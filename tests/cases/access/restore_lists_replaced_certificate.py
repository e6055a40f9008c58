#!/usr/bin/env python3
"""Trigger: a host's certificate is rotated after a backup, and the backup is restored. The operator then revokes the serial that
`cluster certificates` lists for that host.
Expected: the list has "each node's serial", and the revoked host stops forwarding (docs/security.md).
Got: it lists the replaced serial until the agent's next daily report, so the host keeps forwarding.
Control: the backup is taken after the rotation.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until


def rotate_certificate(cluster, validity):
    cluster.rotate_certificates("--validity", validity, "host-0")
    serial = cluster.get_serial("host-0")
    if wait_until(lambda: cluster.list_serials("agent/host-0") == [serial], 30) is None:
        raise RuntimeError("host-0 did not report its certificate within 30 s")


def check_revocation():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        rotate_certificate(cluster, "60s")
        backup_file = cluster.take_backup("backup")
        # Its first renewal, which is also a report, is due after 60 s or more.
        rotate_certificate(cluster, "180s")
        cluster.restore_backup(cluster.take_backup("backup") if IS_CONTROL else backup_file, "--resume-with-old-rules")
        cluster.wait_until_ready()
        time.sleep(5)
        [listed_serial] = cluster.list_serials("agent/host-0")
        print(f"listed: {listed_serial}; in use: {cluster.get_serial('host-0')}")
        cluster.run_client("cluster", "revoke-certificate", listed_serial)
        is_forwarding = cluster.measure_forwarding("host-0", "web", 1000, 4 * cluster.lease) == 4 * cluster.lease
        return ["the host forwards 4 leases after the revocation of its listed serial"] * is_forwarding


run_case(check_revocation)
