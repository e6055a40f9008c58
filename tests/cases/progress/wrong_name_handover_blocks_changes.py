#!/usr/bin/env python3
"""The check of API certificates keeps the leadership on a voter that is cut off from the relays and witnesses.

Trigger: clients use a DNS name that every store node's certificate has. Only store-2's certificate also has the IP address
of its default `api-advertise`. store-2 is then cut off from the relays and the dedicated witnesses.
Expected (Progress): a voter that reaches them leads, and acknowledges the changes that clients send to it.
Got: store-2 leads and never hands over, and every change gets 504.
--witnesses-only: store-2 keeps its relays, and the VM's host is killed, so each change must wait out its lease.
--relays-only: store-2 keeps its witnesses, and the fleet exceeds `--max-hosts`.
--control: the certificate of store-2 lacks its IP address too.
"""

import itertools
import shutil
import sys
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

DNS_NAME = "store.example.net"
RECOVERY_TIMEOUT_SECONDS = 25
HAS_RELAYS = "--witnesses-only" in sys.argv
HAS_WITNESSES = "--relays-only" in sys.argv


def install_certificate(cluster, store, names):
    directory = cluster.directory / f"replacement-{store}"
    options = ["--authority-directory", cluster.authority, "--output-directory", directory, "--role", "store"]
    cluster.run_command("certificate", "issue", *options, *[f"--name={name}" for name in names], store)
    for suffix in (".pem", ".key"):
        shutil.copy(directory / f"{store}{suffix}", cluster.certificates)
    cluster.read_metrics(store)


def use_dns_name(cluster):
    wrap_socket = cluster.tls_context.wrap_socket
    cluster.tls_context.wrap_socket = lambda connection, **_: wrap_socket(connection, server_hostname=DNS_NAME)
    cluster.forget_connections()


def check_changes():
    with Cluster(
        relay_count=2,
        host_count=1,
        witness_count=3,
        lease_ms=2000,
        store_flags=["--max-hosts", "0"] * HAS_WITNESSES,
        settle_seconds=1,
        has_metrics=True,
    ) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.run_client("cluster", "transfer-leadership", "store-2")
        for store in cluster.stores:
            has_address = store == "store-2" and not IS_CONTROL
            install_certificate(cluster, store, [DNS_NAME, *[get_address(store)] * has_address])
        time.sleep(6)
        use_dns_name(cluster)
        statuses, ports = [], itertools.count(2000)

        def is_change_acknowledged():
            for store in cluster.stores:
                body = {"rules": [ALLOW_RULE, build_rule("other", next(ports))]}
                statuses.append(cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=2000", body, store)[0])
                if statuses[-1] == 200:
                    return True
            return False

        if not is_change_acknowledged():
            raise RuntimeError(f"no change was acknowledged before the partition: {statuses}")
        peers = [*([] if HAS_WITNESSES else cluster.witnesses), *([] if HAS_RELAYS else cluster.relays)]
        links = [("store-2", node) for node in peers]
        cluster.block_links(links + [link[::-1] for link in links])
        if HAS_RELAYS:
            cluster.stop_nodes("host-0")
        statuses.clear()
        elapsed_seconds = wait_until(is_change_acknowledged, RECOVERY_TIMEOUT_SECONDS)
        return (
            elapsed_seconds is None,
            f"seconds until a change was acknowledged: {elapsed_seconds}; statuses: {statuses}",
        )


run_case(check_changes)
