#!/usr/bin/env python3
"""A leader whose certificate API clients reject keeps leading, so no store node serves any request.

Trigger: the leader cannot save its renewals, and its certificate expires. The two other voters are healthy.
--missing-name: its certificate is valid, but was issued without the --name of its API address.
Expected (Progress, docs/store.md, docs/troubleshooting.md): the healthy majority serves, or at least `cluster transfer-leadership` works.
Got: every command exits with 7, "a majority of the store's voters must run". All three nodes pass /readyz.
--control: the same node is a follower.
"""

import shutil
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require

VALIDITY_SECONDS, RECOVERY_SECONDS = 10, 15


def install_certificate(cluster):
    directory = cluster.directory / "replacement"
    options = ["--authority-directory", cluster.authority, "--output-directory", directory, "--role", "store"]
    if "--missing-name" in sys.argv:
        options += ["--name", "store-0.example.net"]
    else:
        options += ["--name", "127.1.0.1", "--validity", f"{VALIDITY_SECONDS}s"]
        # A directory in place of the file fails each save, as a full or read-only disk does.
        (cluster.certificates / "store-0.pem.renewed").mkdir()
    cluster.run_command("certificate", "issue", *options, "store-0")
    for name in ("store-0.pem", "store-0.key"):
        shutil.copy(directory / name, cluster.certificates / name)
    cluster.read_metrics("store-0")


def list_violations():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-1")
        install_certificate(cluster)
        time.sleep(2)
        if not IS_CONTROL:
            result = cluster.run_cli("cluster", "transfer-leadership", "store-0")
            # With --missing-name, the transfer already ends the API, or a fixed release may refuse it.
            require(result.returncode == 0 or "--missing-name" in sys.argv, f"the transfer failed: {result.stderr}")
        time.sleep(VALIDITY_SECONDS + RECOVERY_SECONDS)
        print("/readyz:", [cluster.fetch_monitoring(store, "/readyz")[0] for store in cluster.stores])
        violations = []
        for command in ("policy apply acme.web -", "cluster status", "cluster transfer-leadership store-2"):
            result = cluster.run_cli(*command.split(), input_text="[]")
            print(f"{command}: exit code {result.returncode} {result.stderr.strip()}")
            violations += [f"`{command}` exits with {result.returncode}"] * (result.returncode != 0)
        return violations


run_case(list_violations)
