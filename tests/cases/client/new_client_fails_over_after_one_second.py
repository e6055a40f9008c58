#!/usr/bin/env python3
"""A new Rust client, and so every CLI command, fails over after 1 s of silence instead of the documented 200 ms.

Trigger: the first store node in `--api`, a follower, is paused. `policy list --timeout-ms 800` runs three times.
Expected (Progress; docs/api.md: "After about 200 ms without a healthy answer it repeats the call on another node"): exit code 0.
Got: exit code 7, "no store node answered", in every run. No other node is tried.
--control: the paused follower is the last node in `--api`.
"""

import signal
import sys

from driver.case import run_case
from driver.cluster import Cluster
from driver.waiting import read_clock


def list_violations():
    with Cluster(relay_count=0, host_count=1) as cluster:
        leader = cluster.get_status()["leader"]
        paused_follower, other_follower = (store for store in cluster.stores if store != leader)
        cluster.stores = (
            [leader, other_follower, paused_follower]
            if "--control" in sys.argv
            else [paused_follower, leader, other_follower]
        )
        cluster.signal_nodes(signal.SIGSTOP, paused_follower)
        failure_count = 0
        for _ in range(3):
            start = read_clock()
            result = cluster.run_client("policy", "list", "--timeout-ms", 800, check=False)
            print(f"{result.stderr}exit code {result.returncode} after {read_clock() - start:.2f} s")
            failure_count += result.returncode != 0
        return ["3 of 3 commands failed, although the leader and a follower serve"] * (failure_count == 3)


run_case(list_violations)
