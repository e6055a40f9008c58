#!/usr/bin/env python3
"""Recovery: agents must open new sessions after a restore, even if the wall clock has stepped back since an earlier one.

One backup is restored twice. The first `store init` runs with its clock one hour ahead (needs Debian's libfaketime),
or with the correct clock given `--control`.
"""

import sys

from driver.case import run_case
from driver.clocks import build_faketime_prefix
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

TIMEOUT_SECONDS = 40

offset = "+0" if "--control" in sys.argv else "+1h"


def check_case():
    with Cluster() as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        cluster.restore_backup(
            backup_file,
            "--resume-with-old-rules",
            prefix=build_faketime_prefix(offset),
            restarted_nodes=cluster.relays,
        )
        cluster.wait_until_ready(timeout=40)
        first_epoch = cluster.send_probe("host-0", "web", 22)[1]

        cluster.restore_backup(
            backup_file, "--confirm-stopped", "--resume-with-old-rules", restarted_nodes=cluster.relays
        )
        # The old history's lease lasts a few more seconds.
        has_new_epoch = lambda: cluster.send_probe("host-0", "web", 22)[1] > first_epoch
        outage_seconds = wait_until(
            lambda: has_new_epoch() and cluster.is_forwarded("host-0", "web", 22), TIMEOUT_SECONDS
        )
        print("live hosts:", cluster.get_status().get("live_host_count"), "of", len(cluster.hosts))
        cluster.stop_nodes("host-0")
        cluster.start_nodes("host-0")
        wait_until(lambda: cluster.is_forwarded("host-0", "web", 22), TIMEOUT_SECONDS)
        second_epoch = cluster.send_probe("host-0", "web", 22)[1]
        print(f"epoch after the first restore {first_epoch}; after the second and an agent restart {second_epoch}")
    return (
        outage_seconds is None or second_epoch <= first_epoch,
        f"seconds without forwarding after the restore (observed for {TIMEOUT_SECONDS}): {outage_seconds or TIMEOUT_SECONDS:.1f}",
    )


run_case(check_case)
