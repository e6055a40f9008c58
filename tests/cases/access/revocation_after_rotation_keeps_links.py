#!/usr/bin/env python3
"""Trigger: a node's certificate is rotated without a restart, as docs/security.md describes, and the old one expires. The operator
then revokes the serial that `cluster certificates` lists, which is the node's only valid certificate.
Expected: "A revoked host stops forwarding after about one lease, and a revoked store node cannot vote" (docs/security.md).
Got: the links from before the rotation stay open. The host keeps forwarding and receives new rules; the store node keeps voting.
Control: the nodes are restarted after the rotation.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

OLD_VALIDITY_SECONDS = 12


def rotate_certificates(cluster, nodes, validity_seconds):
    cluster.rotate_certificates("--validity", f"{validity_seconds}s", *nodes)


def list_serials(cluster):
    return {item["node"].split("/")[1]: item["serial"] for item in cluster.call_api("GET", "/v1/certificates")["items"]}


def check_revocation():
    with Cluster(
        relay_count=0,
        host_count=1,
        witness_count=3,
        lease_ms=2000,
        issue_flags=["--validity", f"{OLD_VALIDITY_SECONDS}s"],
        settle_seconds=1,
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        time.sleep(2)
        nodes = ["host-0", "store-2"]
        rotate_certificates(cluster, nodes, 60)
        if IS_CONTROL:
            cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM)
            cluster.start_nodes(*nodes)
        time.sleep(OLD_VALIDITY_SECONDS + 1)
        serials = {node: cluster.get_serial(node) for node in nodes}
        if wait_until(lambda: serials.items() <= list_serials(cluster).items(), 15) is None:
            raise RuntimeError("the nodes did not report their new certificates")
        for serial in serials.values():
            cluster.run_client("cluster", "revoke-certificate", serial)
        violations = []
        if cluster.measure_forwarding("host-0", "web", 1000, 5 * cluster.lease) == 5 * cluster.lease:
            violations.append("the revoked host forwards 5 leases later")
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"add": [build_rule("later", 1001)]})
        violations += ["it receives new rules"] * cluster.is_forwarded("host-0", "web", 1001)
        # Without store-1, a commit needs the revoked store-2.
        cluster.stop_nodes("store-1")
        status, _ = cluster.send_request("PUT", "/v1/policies/acme.other?timeout_ms=3000", {"rules": []})
        print(f"a write without store-1 returns {status}")
        return violations + ["the revoked store node commits a write"] * (status == 200)


run_case(check_revocation)
