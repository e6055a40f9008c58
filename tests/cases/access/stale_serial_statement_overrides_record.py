#!/usr/bin/env python3
"""A witness that the host no longer asks keeps its replaced serial, and the leader prefers that to the store's correct record.

Trigger: the host renews at the store nodes during a short outage of the dedicated witnesses. It is then rotated, and reports its new
serial. The dedicated witnesses run release 0.3. The relays fail in a fleet that the store nodes cannot serve, and the new serial is revoked.
Expected (docs/security.md, Revoke): the host stops within ten leases. --control: the witnesses have no outage.
--replaced: the old serial is revoked. Expected (P6): the host keeps forwarding.
--restart: every node runs this release, and the dedicated witnesses restart just before the revocation. The limit is 1.7 leases.
With --restart, --control leaves out the restart.
"""

import os
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

IS_REPLACED, IS_RESTART = "--replaced" in sys.argv, "--restart" in sys.argv


class MixedCluster(Cluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("witness") and not IS_RESTART:
            command[0] = os.environ["EPOCHWALL_0_3_BINARY"]
        return command


def list_violations():
    options = {"relay_count": 1, "host_count": 4, "store_flags": ["--max-hosts", "1"]}
    with MixedCluster(
        witness_count=3, lease_ms=5000 if IS_RESTART else 2000, settle_seconds=1, has_metrics=True, **options
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        # A session that predates the dedicated witnesses has renewed at the store nodes, which is the trigger too.
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        require(
            wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 20) is not None, "host-0 did not restart"
        )
        old_serial = cluster.get_serial("host-0")
        if IS_RESTART or not IS_CONTROL:
            cluster.block_links([("host-0", witness) for witness in cluster.witnesses])
            time.sleep(3.5 * cluster.lease)
            cluster.block_links([])
            time.sleep(3 * cluster.lease)
        cluster.rotate_certificates("host-0")
        rotated_at, new_serial = time.monotonic(), cluster.get_serial("host-0")

        def is_recorded():
            listing = cluster.run_client("cluster", "certificates").stdout
            return new_serial in listing and old_serial not in listing

        require(wait_until(is_recorded, 30, 0.2) is not None, "host-0 did not report its new certificate")
        # The host states a new serial with its first three renewals, and then with the eighth.
        time.sleep(max(0, rotated_at + cluster.lease - time.monotonic()))
        if IS_RESTART and not IS_CONTROL:
            for witness in cluster.witnesses:
                cluster.stop_nodes(witness, signal_number=signal.SIGTERM)
                cluster.start_nodes(witness)
                is_ready = wait_until(lambda node=witness: cluster.fetch_monitoring(node, "/readyz")[0] == 200, 10)
                require(is_ready is not None, f"{witness} is not ready")
        cluster.stop_nodes(*cluster.relays)
        cluster.block_links([("host-0", store) for store in cluster.stores])
        time.sleep(1)
        require(cluster.is_forwarded("host-0", "web", 1000), "host-0 did not forward before the revocation")
        cluster.run_client("cluster", "revoke-certificate", old_serial if IS_REPLACED else new_serial)
        timeout = 1.7 * cluster.lease if IS_RESTART and not IS_REPLACED else 20
        duration = cluster.measure_forwarding("host-0", "web", 1000, timeout)
        print(f"host-0 forwarded for {duration:.1f} s")
        if IS_REPLACED and duration < timeout:
            has_resumed = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 20) is not None
            return [f"the host stopped although its certificate is valid; resumed within 20 s: {has_resumed}"]
        return [f"the revoked host still forwards after {timeout} s"] * (not IS_REPLACED and duration >= timeout)


run_case(list_violations)
