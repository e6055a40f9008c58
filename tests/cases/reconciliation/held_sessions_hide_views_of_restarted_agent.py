#!/usr/bin/env python3
"""An agent that restarts while a restore holds the sessions must still report its lost changes before its gates open.

Trigger: a VM is quarantined after the backup. The store is restored with --hold-sessions. The agent restarts once it has reached
the restored store, and the operator reconciles and releases the sessions.
Expected (docs/operations.md, Back up and restore): the quarantine is applied first. --control: the agent does not restart.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        for vm in ("web", "other"):
            cluster.create_vm(vm, "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--hold-sessions")
        cluster.attest_restore()
        view_file = cluster.get_data_directory("host-0") / "final-views"
        require(wait_until(view_file.exists, 30) is not None, "the agent has not reached the restored store")
        if not IS_CONTROL:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
            cluster.start_nodes("host-0")
            is_running = wait_until(lambda: cluster.call_agent("host-0", "GET", "/v1/status") == 200, 30)
            require(is_running is not None, "the agent has not started")
        result = cluster.run_cli("cluster", "reconcile", input_text="yes\n")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        cluster.run_client("cluster", "release-sessions")
        require(wait_until(lambda: cluster.is_forwarded("host-0", "other", 1000), 30) is not None, "no gate opened")
        cluster.wait_until_ready()
        return ["host-0 forwards for the quarantined VM"] * cluster.is_forwarded("host-0", "web", 1000)


run_case(list_violations)
