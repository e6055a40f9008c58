#!/usr/bin/env python3
"""After a restore whose witnesses are gone, the `cluster fence-witnesses` command that `cluster status` prints names no set.

Expected (J17; docs/operations.md, Back up and restore, step 4; CHANGELOG.md, "Run each `cluster fence-witnesses` that
`cluster status` prints"): running the printed commands ends the suspension. --control: the witnesses return.
"""

import re
import time

from known_driver import IS_CONTROL, run_check
from operator_driver import OperatorCluster


def list_violations():
    with OperatorCluster(relay_count=1, host_count=1) as cluster:
        backup_file = cluster.take_backup("backup")
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        if not IS_CONTROL:
            cluster.witnesses = []
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped")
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


run_check(list_violations)
