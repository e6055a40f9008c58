#!/usr/bin/env python3
"""A restore must not make an operator token valid again that was revoked after the backup.

Trigger: a backup, `token revoke`, and the restore of docs/operations.md.
Expected: a write with that token is refused.
--control: the token is revoked before the backup.
"""

import shutil
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require


def check_case():
    with DevCluster("--stores=1", host_count=1) as cluster:

        def run_command(line, must_succeed=True):
            result = subprocess.run([cluster.binary, *line.split()], capture_output=True, text=True)
            require(result.returncode == 0 or not must_succeed, f"{line}: {result.stderr}")
            return result

        directory, backup = f"--dir {cluster.directory}", cluster.directory / "backup"
        secret = run_command(f"token create leaked --role operator {directory}").stdout.strip()
        steps = [f"cluster backup {backup}", "token revoke leaked"]
        for step in steps[::-1] if IS_CONTROL else steps:
            run_command(f"{step} {directory}")
        run_command(f"dev down {directory}")
        store = cluster.nodes["store-0"]
        shutil.rmtree(store["data_directory"])
        restore = run_command(
            f"store init --data-directory {store['data_directory']} --id store-0 --from-backup {backup} "
            f"--confirm-stopped --resume-with-old-rules --voter store-0={store['machine']}:{store['port']}"
        )
        print(restore.stdout, restore.stderr, sep="", end="")
        run_command(f"dev up {directory}")
        reconciliation = run_command(f"cluster reconcile --dry-run {directory}", must_succeed=False)
        print(reconciliation.stdout, reconciliation.stderr, sep="", end="")
        write = run_command(f"vm create web --tenant acme --token {secret} {directory}", must_succeed=False)
        require(write.returncode in (0, 5), f"the write exits with {write.returncode}: {write.stderr}")
        return write.returncode == 0, f"a write with the revoked token exits with {write.returncode}"


run_case(check_case, has_bridge=True)
