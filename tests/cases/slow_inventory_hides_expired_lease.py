#!/usr/bin/env python3
"""The transit time of a host's inventory is added to its lease, so a host that was waited out counts as proven.

Trigger: host-0 is cut off, a quarantine is enforced once its lease has ended, and the store is lost at once. After the restore,
the packets of host-0 reach the store nodes 0.65 s late.
Expected (docs/operations.md, Reconcile): the command names host-0 and exits with 1. --control: there is no delay.
"""

import socket
import time

from delay_driver import DelayNetwork
from fault_driver import build_rule, get_address
from known_driver import IS_CONTROL, run_check
from operator_driver import OperatorCluster


def list_violations():
    network = DelayNetwork()
    with OperatorCluster(relay_count=1, host_count=2) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.isolate_nodes("host-0")
        print(cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]}))
        cluster.restore_backup(backup_file, "--confirm-stopped")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        if not IS_CONTROL:
            for store in cluster.stores:
                pair = socket.inet_aton(get_address("host-0")) + socket.inet_aton(get_address(store))
                network.links[pair] = (0.65, 0, 0, 0)
            # Without nodes, this call only installs the one-way delays.
            network.set_round_trip([], [], 0)
        result = cluster.run_cli("cluster", "reconcile", input_text="yes\n")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        is_lost = result.returncode == 0 and cluster.is_forwarded("host-0", "web", 1000)
        return ["exit code 0, and host-0 forwards for the quarantined VM"] * is_lost


run_check(list_violations)
