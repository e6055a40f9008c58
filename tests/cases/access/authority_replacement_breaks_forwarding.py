#!/usr/bin/env python3
"""Trigger: replace the certificate authority by the three steps of docs/security.md ("Rotate"), without a restart.
Expected: every store node keeps serving the API (docs/security.md: rotated files apply without a restart; docs/api.md: a follower forwards).
Got: every follower answers 503 "no leader" for each request, without end, while its /readyz succeeds.
Control: the same rotation under the existing authority.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def write_bundle(cluster, text):
    temporary_file = cluster.certificates / "ca.pem.new"
    temporary_file.write_text(text)
    temporary_file.rename(cluster.certificates / "ca.pem")
    cluster.load_authorities()


def check_replacement():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        authority = cluster.authority if IS_CONTROL else cluster.directory / "new-authority"
        if not IS_CONTROL:
            cluster.run_command("certificate", "create-authority", "--authority-directory", authority)
        new_bundle = (authority / "ca.pem").read_text()
        write_bundle(cluster, (cluster.certificates / "ca.pem").read_text() + new_bundle)
        cluster.run_command(
            "certificate",
            "rotate",
            "--authority-directory",
            authority,
            "--output-directory",
            cluster.certificates,
            *cluster.list_nodes(),
        )
        time.sleep(6)
        write_bundle(cluster, new_bundle)
        # A connection that a follower opened to the leader before the rotation works until it is idle for 60 s, or
        # until the leader changes. Two planned leader changes avoid that wait.
        for _ in range(2):
            leader = cluster.get_status()["leader"]
            successor = cluster.stores[(cluster.stores.index(leader) + 1) % len(cluster.stores)]
            cluster.run_cli("cluster", "transfer-leadership", successor, "--timeout-ms", 5000, stores=[leader])
            time.sleep(2)
        time.sleep(10)
        leader = cluster.get_status()["leader"]
        violations = []
        for store in cluster.stores:
            status, reply = cluster.send_request("PUT", f"/v1/policies/acme.{store}", {"rules": []}, store=store)
            view = cluster.send_request("GET", "/v1/cluster", store=store)[1]
            readiness = cluster.fetch_monitoring(store, "/readyz")[0]
            print(
                f"{store} (leader is {leader}): PUT {status} {reply.get('detail', '')!r}, "
                f"GET /v1/cluster leader={view.get('leader')}, /readyz {readiness}"
            )
            if status != 200:
                violations.append(f"{store} answers {status} while /readyz is {readiness}")
        followers = [store for store in cluster.stores if store != leader]
        result = cluster.run_cli("policy", "list", "--timeout-ms", 8000, stores=followers)
        print(f"`policy list` with the followers' URLs: exit {result.returncode} {result.stderr.strip()}")
        return violations


run_case(check_replacement)
