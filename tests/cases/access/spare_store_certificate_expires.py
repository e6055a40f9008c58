#!/usr/bin/env python3
"""Trigger: a new store node is started, and stays idle for longer than its certificate's validity before `add-voter`.
Expected: "Every node renews its own certificate at the leader" (J12). The node reaches the leader throughout.
Got: it never asks for a renewal. The certificate expires, and `add-voter` times out.
Control: the node is added at once.
"""

import time

from operator_driver import OperatorCluster, run_script

VALIDITY_SECONDS = 15


def check_renewal(is_control):
    with OperatorCluster(witness_count=0, relay_count=0, host_count=0) as cluster:
        cluster.run_command(
            "certificate",
            "rotate",
            "--authority-directory",
            cluster.authority,
            "--output-directory",
            cluster.certificates,
            "--validity",
            f"{VALIDITY_SECONDS}s",
            "store-3",
        )
        cluster.start_nodes("store-3")
        if is_control:
            cluster.run_client("cluster", "add-voter", "store-3")
        time.sleep(VALIDITY_SECONDS + 2)
        is_expired = cluster.read_metrics("store-3")["certificate_expiry_timestamp_seconds"] < time.time()
        result = cluster.run_cli("cluster", "add-voter", "store-3", "--timeout-ms", "5000")
        print(f"add-voter exits with {result.returncode}: {result.stdout}{result.stderr}", end="")
        return ["the idle store node's certificate has expired"] * is_expired


run_script(check_renewal)
