#!/usr/bin/env python3
"""After a restore from a backup that precedes a rotation, the replaced certificate of a removed host is renewed again.

Trigger: backup, rotation, `host remove`, restore; then the machine starts with its earlier files.
Expected (docs/security.md): after step 6 of the restore, which revokes the replaced certificate, it is not renewed.
--skip-step: no revocation. --control: no restore, and no revocation.
"""

import shutil
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

VALIDITY_SECONDS = 90
FILE_NAMES = ["host-0.pem", "host-0.key"]


class ShortCertificateCluster(Cluster):
    def issue_certificates(self, role, *arguments):
        return super().issue_certificates(role, *["--validity", f"{VALIDITY_SECONDS}s"] * (role == "agent"), *arguments)


def list_violations():
    deadline = time.monotonic() + VALIDITY_SECONDS
    with ShortCertificateCluster(
        relay_count=1, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        old_serial, backup_file = cluster.get_serial("host-0"), cluster.take_backup("backup")
        for name in FILE_NAMES:
            shutil.copy(cluster.certificates / name, cluster.directory / name)
        cluster.rotate_certificates("--validity", f"{VALIDITY_SECONDS}s", "host-0")
        new_serial = cluster.get_serial("host-0")
        is_listed = lambda: new_serial in cluster.run_cli("cluster", "certificates", "--json").stdout
        require(wait_until(is_listed, 40, 0.3) is not None, "host-0 did not report its new certificate")
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.run_client("host", "remove", "host-0")
        if not IS_CONTROL:
            cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
            cluster.attest_restore()
            is_served = lambda: cluster.run_cli("policy", "apply", "acme.web", "-", input_text="[]").returncode == 0
            require(wait_until(is_served, 60, 0.3) is not None, "the restored store serves no write")
            if "--skip-step" not in sys.argv:
                cluster.run_client("cluster", "revoke-certificate", old_serial)
        require(time.monotonic() < deadline - 10, "the replaced certificate expires too early for the check")
        cluster.replace_disk("host-0")
        for name in FILE_NAMES:
            shutil.copy(cluster.directory / name, cluster.certificates / name)
        cluster.start_nodes("host-0")
        renewal_file = cluster.get_data_directory("host-0") / "host-0.pem.renewed"
        is_renewed = wait_until(renewal_file.exists, deadline - time.monotonic(), 0.3) is not None
        return [f"the replaced certificate {old_serial} was renewed"] * is_renewed


run_case(list_violations)
