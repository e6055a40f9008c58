#!/usr/bin/env python3
"""A revoked host forwards for a whole relay outage if it has returned to an earlier certificate, whose reports are refused.

Trigger: the host returns to a valid certificate that was issued before its recorded one. The relays fail in a fleet that exceeds
`--max-hosts`, and the operator revokes the serial that the host uses.
Expected (docs/security.md): it stops after about one lease. --control: the host keeps the later certificate.
"""

import shutil
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

HOSTS = ["host-0", "host-1"]


def check_promise():
    with Cluster(
        relay_count=1, host_count=4, witness_count=3, lease_ms=2000, store_flags=["--max-hosts", "1"], settle_seconds=1
    ) as cluster:
        for host in HOSTS:
            cluster.create_vm(f"vm-{host}", host, [build_rule("service", 1000)])

        def list_certificates():
            return cluster.run_client("cluster", "certificates").stdout

        def install_certificate(directory):
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
            for name in ["host-0.pem", "host-0.key"]:
                shutil.copy(directory / name, cluster.certificates)
            cluster.start_nodes("host-0")
            require(wait_until(lambda: cluster.is_forwarded("host-0", "vm-host-0", 1000), 15) is not None, "no restart")

        original = shutil.copytree(cluster.certificates, cluster.directory / "original")
        replacement = shutil.copytree(cluster.certificates, cluster.directory / "replacement")
        options = ["--authority-directory", cluster.authority, "--output-directory", replacement]
        cluster.run_command("certificate", "rotate", *options, "host-0")
        install_certificate(replacement)
        later_serial = cluster.get_serial("host-0")
        require(wait_until(lambda: later_serial in list_certificates(), 20, 0.3) is not None, "no report")
        if not IS_CONTROL:
            install_certificate(original)
        time.sleep(7)
        cluster.stop_nodes(*cluster.relays)
        time.sleep(2 * cluster.lease)
        require(cluster.is_forwarded("host-0", "vm-host-0", 1000), "host-0 stopped before the revocation")
        cluster.run_client("cluster", "revoke-certificate", cluster.get_serial("host-0"))
        timeout = 10 * cluster.lease
        seconds = cluster.measure_forwarding("host-0", "vm-host-0", 1000, timeout)
        return seconds >= timeout, f"the revoked host forwarded for {seconds:.1f} s of {timeout} s"


run_case(check_promise)
