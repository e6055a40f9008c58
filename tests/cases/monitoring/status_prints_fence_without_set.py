#!/usr/bin/env python3
"""After a restore whose witnesses are gone, the `cluster fence-witnesses` command that `cluster status` prints names no set.

Expected (docs/troubleshooting.md; docs/operations.md, Back up and restore, step 4; CHANGELOG.md, "Run each `cluster fence-witnesses` that
`cluster status` prints"): running the printed commands ends the suspension. --control: the witnesses return.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        backup_file = cluster.take_backup("backup")
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        if not IS_CONTROL:
            cluster.witnesses = []
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped", "--resume-with-old-rules")
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            time.sleep(5)
            status = cluster.run_cli("cluster", "status")
            if status.returncode == 0:
                return []
            for command in re.findall(r"`epochwall (cluster fence-witnesses[^`]*)`", status.stderr):
                exit_code = cluster.run_cli(*command.split()).returncode
                if exit_code == 2:
                    print(status.stderr)
                    return [f"the printed command `epochwall {command}` exits with {exit_code}"]
        return ["the store is still suspended after 120 s"]


run_case(list_violations)
