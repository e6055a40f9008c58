#!/usr/bin/env python3
"""Trigger: a host's certificate is rotated, and the host reports the new one. The host is later removed as in "Remove a host",
and its current certificate is revoked. The machine then starts with its earlier files, as from an old disk image.
Expected (docs/security.md: a certificate "that a later certificate of the same node has replaced" is refused): the old
certificate is not renewed, and expires.
Got: the leader renews it, so the removed host keeps a valid certificate without limit.
Control: the host is stopped and its current certificate revoked, without `host remove`.
"""

import shutil
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.waiting import wait_until

HOST_VALIDITY_S = 60
FILE_NAMES = ["host-0.pem", "host-0.key"]


class ShortCertificateCluster(Cluster):
    def issue_certificates(self, role, *arguments):
        flags = ["--validity", f"{HOST_VALIDITY_S}s"] if role == "agent" else []
        return super().issue_certificates(role, *flags, *arguments)


def check_renewal():
    start_time = time.monotonic()
    with ShortCertificateCluster(
        relay_count=1, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:

        def is_listed(serial):
            return serial in cluster.run_cli("cluster", "certificates", "--json").stdout

        old_serial = cluster.get_serial("host-0")
        for name in FILE_NAMES:
            shutil.copy(cluster.certificates / name, cluster.directory / name)
        cluster.rotate_certificates("--validity", f"{HOST_VALIDITY_S}s", "host-0")
        new_serial = cluster.get_serial("host-0")
        if wait_until(lambda: is_listed(new_serial), 25, 0.3) is None:
            raise RuntimeError(f"host-0 did not report certificate {new_serial}")
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.run_client("host", "remove", "host-0")
            print(f"after `host remove`, `cluster certificates` lists the serial to revoke: {is_listed(new_serial)}")
        cluster.run_client("cluster", "revoke-certificate", new_serial)
        cluster.replace_disk("host-0")
        for name in FILE_NAMES:
            shutil.copy(cluster.directory / name, cluster.certificates / name)
        cluster.start_nodes("host-0")
        time.sleep(max(0, start_time + HOST_VALIDITY_S + 3 - time.monotonic()))
        print(*[line for line in cluster.read_log("host-0").splitlines() if "certificate" in line][-3:], sep="\n")
        is_renewed = (cluster.get_data_directory("host-0") / "host-0.pem.renewed").exists()
        return [f"the replaced certificate {old_serial} was renewed"] * is_renewed


run_case(check_renewal)
