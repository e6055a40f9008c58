#!/usr/bin/env python3
"""A witness that cannot lock its machine file runs anyway, and is refused after its next restart.

Trigger: the witnesses' `--renewal-directory` does not exist yet, and witness-0 restarts. Then witness-0 starts a second time,
at another port, and with a directory that cannot be created.
Expected: the restarted witness keeps its slot. The two other processes exit, and name the remedy.
Got: each takes a random machine id, so a rolling restart leaves the cluster without dedicated witnesses.
"""

import subprocess

from driver.addresses import LINK_PORT, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.waiting import wait_until

TIMEOUT_SECONDS = 20


def get_lease(cluster):
    return cluster.get_status()["lease"]


def check_exit(cluster, renewal_directory, remedy):
    command = cluster.build_command("witness-0")
    command[command.index("--listen") + 1] = f"{get_address('witness-0')}:{LINK_PORT + 1}"
    command[command.index("--renewal-directory") + 1] = str(renewal_directory)
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return [f"a witness runs without its machine file in {renewal_directory}"]
    return [] if result.returncode and remedy in result.stderr else [f"the error lacks {remedy!r}: {result.stderr}"]


def list_violations():
    cluster = Cluster(store_count=1, relay_count=0, host_count=1, witness_count=3, spare_store_count=0, lease_ms=1000)
    renewal_directory = cluster.directory / "renewals"
    cluster.node_flags["witness"] = ["--renewal-directory", str(renewal_directory)]
    with cluster:
        get_registration = lambda: get_lease(cluster)["witness_slots"]["slots"][0]["registration"]
        first_registration = get_registration()
        cluster.stop_nodes("witness-0")
        cluster.start_nodes("witness-0")
        is_registered = wait_until(lambda: get_registration() != first_registration, TIMEOUT_SECONDS) is not None
        return [
            *([] if is_registered else [f"the restarted witness is not registered: {get_lease(cluster)}"]),
            *check_exit(cluster, renewal_directory, "stop the other process"),
            *check_exit(cluster, cluster.directory / "token" / "renewals", "set --renewal-directory"),
        ]


run_case(list_violations)
