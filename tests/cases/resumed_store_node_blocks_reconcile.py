#!/usr/bin/env python3
"""A store node that resumes from a pause records activity from its outdated Raft status, so every difference is blocked.

Trigger: one store node is paused. The other store nodes and the witnesses are stopped for a restore. Two leases later the paused
node resumes, alone, and is stopped too.
Expected (docs/operations.md, Reconcile): the host kept its lease until the store ended, so its lost VM is created and the command
exits with 0, given --ignore-unreported-hosts. --control: the paused node is killed without resuming.
"""

import signal
import time

from fault_driver import build_rule
from known_driver import IS_CONTROL, run_check
from operator_driver import OperatorCluster


def list_violations():
    with OperatorCluster(relay_count=1, host_count=2) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [build_rule("service", 1000)]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
        paused_node = cluster.get_status()["leader"]
        cluster.signal_nodes(signal.SIGSTOP, paused_node)
        time.sleep(2)
        cluster.stop_nodes(*(store for store in cluster.stores if store != paused_node), *cluster.witnesses)
        time.sleep(2 * cluster.lease)
        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGCONT, paused_node)
            time.sleep(0.5)
        cluster.stop_nodes(paused_node)
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped")
        cluster.wait_until_ready()
        result = cluster.run_cli("cluster", "reconcile", "--ignore-unreported-hosts", input_text="yes\n")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        return ["the VM of a host that kept its lease is blocked"] * (not cluster.is_forwarded("host-0", "web", 1000))


run_check(list_violations)
