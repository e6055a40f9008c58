#!/usr/bin/env python3
"""Trigger: `cluster add-voter` names a node that the leader cannot connect to, and the node then stops.
Expected: exit code 4 means "Refused ...; nothing changed" (docs/cli.md, docs/api.md).
Got: exit code 4, "has not contacted the leader", and the node stays in the membership as a learner.
Control: the node is stopped before the command.
"""

import subprocess
import time

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_refusal():
    cluster = Cluster(relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"])
    cluster.do_stores_list_pool = True
    with cluster:
        rule = f"ip daddr {get_address('store-3')} tcp dport {LINK_PORT} drop;"
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table ip closed {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n",
        )
        if not IS_CONTROL:
            cluster.start_nodes("store-3")
        command = subprocess.Popen(cluster.build_client_command("cluster", "add-voter", "store-3"))
        if not IS_CONTROL:
            time.sleep(3)
            cluster.stop_nodes("store-3")
        exit_code = command.wait()
        subprocess.run(["nft", "delete", "table", "ip", "closed"], check=True)
        members = [member["id"] for member in cluster.get_status()["members"]]
        print(f"exit code {exit_code}; members {members}")
        return ["add-voter was refused with exit code 4, and added a member"] * (
            exit_code == 4 and "store-3" in members
        )


run_case(check_refusal)
