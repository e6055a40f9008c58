#!/usr/bin/env python3
"""A host with a valid certificate is fenced in every relay outage, because the store's record keeps a revoked serial.

Trigger: the host returns from a certificate to one that was issued earlier and is valid, and the operator revokes the unused
serial. The host restarts, rejoins and applies changes. Later the relays fail in a fleet that exceeds `--max-hosts`,
the host has no path to the store nodes, and a rule changes.
Expected (P6, docs/operations.md): the host keeps forwarding, like its neighbor.
Got: it gets a floor as a revoked host, and drops all traffic until the relays return.
--control: the unused serial is not revoked.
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
        unused_serial = cluster.get_serial("host-0")
        require(wait_until(lambda: unused_serial in list_certificates(), 20, 0.3) is not None, "no report")
        install_certificate(original)
        if not IS_CONTROL:
            cluster.run_client("cluster", "revoke-certificate", unused_serial)
        # A restarted agent reports its certificate with its first session.
        install_certificate(original)
        time.sleep(7)
        cluster.call_api("PATCH", "/v1/policies/acme.vm-host-0", {"add": [build_rule("second", 1001)]})
        require(cluster.is_forwarded("host-0", "vm-host-0", 1001), "host-0 did not apply a change")
        print(f"`cluster certificates` lists host-0: {'host-0' in list_certificates()}")

        # A host below its floor would otherwise recover through a store node. Renewals at the dedicated witnesses pass.
        cluster.block_links([(host, store) for host in HOSTS for store in cluster.stores])
        cluster.stop_nodes(*cluster.relays)
        time.sleep(2 * cluster.lease)
        for host in HOSTS:
            require(cluster.is_forwarded(host, f"vm-{host}", 1000), f"{host} stopped before the change")
            path, body = f"/v1/policies/acme.vm-{host}?wait=false", {"add": [build_rule("third", 1002)]}
            require(cluster.send_request("PATCH", path, body)[0] == 202, "the change was not committed")
        time.sleep(5 * cluster.lease)
        verdicts = {host: cluster.is_forwarded(host, f"vm-{host}", 1000) for host in HOSTS}
        require(verdicts["host-1"], "the neighbor stopped too")
        return not verdicts["host-0"], f"forwarding five leases after the change: {verdicts}"


run_case(check_promise)
