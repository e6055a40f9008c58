#!/usr/bin/env python3
"""Reconciliation must not succeed while a host that cannot list its revoked certificates may be the only node that knows one.

Trigger: host-0 runs release 0.3. A certificate is revoked after the backup, and the servers lose their lists in the restore.
Expected (docs/operations.md, Reconcile): the command names host-0 and exits with 1. After the agent's upgrade it revokes the certificate.
--control: host-0 runs this release.
"""

import os
import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


class MixedCluster(Cluster):
    is_upgraded = IS_CONTROL

    def build_command(self, node):
        binary, *arguments = super().build_command(node)
        is_old = node == "host-0" and not self.is_upgraded
        return [os.environ["EPOCHWALL_0_3_BINARY"] if is_old else binary, *arguments]

    def is_revoked(self, serial):
        return serial in str(self.call_api("GET", "/v1/revoked-certificates"))


def list_violations():
    with MixedCluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.issue_certificates("agent", "stolen")
        serial = cluster.get_serial("stolen")
        backup_file = cluster.take_backup("backup")
        cluster.call_api("POST", "/v1/revoked-certificates", {"serial": serial})
        host_list = cluster.get_data_directory("host-0") / "host-0.pem.revoked"
        require(wait_until(host_list.exists, 20) is not None, "host-0 did not save the revocation")
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses, *cluster.relays)
        for path in set(cluster.directory.rglob("*.revoked")) - {host_list}:
            path.unlink()
        cluster.start_nodes(*cluster.relays)
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        require(not cluster.is_revoked(serial), "a server remembered the revocation")

        def run_reconciliation():
            result = cluster.run_cli("cluster", "reconcile", *cluster.build_acceptance_flags(), input_text="yes\n")
            print(result.stderr, result.stdout, f"exit code {result.returncode}")
            return result

        result = run_reconciliation()
        if result.returncode == 0:
            return ["exit code 0, and the certificate is valid again"] * (not cluster.is_revoked(serial))
        require("release 0.4" in result.stderr, "the command does not name the upgrade")
        cluster.is_upgraded = True
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        cluster.wait_until_ready()
        run_reconciliation()
        return ["the certificate is valid after the agent's upgrade"] * (not cluster.is_revoked(serial))


run_case(list_violations)
