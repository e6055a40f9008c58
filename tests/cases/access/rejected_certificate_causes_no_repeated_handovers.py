#!/usr/bin/env python3
"""The only voter that reaches the relay has a certificate without the name of its API address.

One rule hands the leadership to it, and another away from it.
Expected (Progress): the leadership stays with another voter, which serves the API.
--control: its certificate is right, and it becomes the leader.
"""

import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def list_violations():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-1")
        if not IS_CONTROL:
            directory = cluster.directory / "replacement"
            options = ["--authority-directory", cluster.authority, "--output-directory", directory, "--role", "store"]
            cluster.run_command("certificate", "issue", *options, "--name", "store-0.example.net", "store-0")
            for name in ("store-0.pem", "store-0.key"):
                shutil.copy(directory / name, cluster.certificates / name)
            cluster.read_metrics("store-0")
            time.sleep(3)
        links = [("relay-0", store) for store in ("store-1", "store-2")]
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(10)
        first_term = cluster.read_metrics("store-1")["raft_term"]
        time.sleep(15)
        election_count = cluster.read_metrics("store-1")["raft_term"] - first_term
        is_leader = cluster.read_metrics("store-0")["raft_is_leader"] == 1
        result = cluster.run_cli("policy", "apply", "acme.web", "-", input_text="[]")
        violations = [f"{election_count} elections in 15 s"] * (election_count > 1)
        violations += [f"store-0 leads: {is_leader}"] * (is_leader != IS_CONTROL)
        return violations + [f"`policy apply` exits with {result.returncode}"] * (result.returncode != 0)


run_case(list_violations)
