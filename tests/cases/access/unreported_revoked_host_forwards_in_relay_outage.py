#!/usr/bin/env python3
"""A host whose revoked serial the store has not recorded keeps forwarding while the relays lack the capacity for the fleet.

Trigger: the fleet exceeds the store nodes' `--max-hosts`, and the relays are down. A host gets a new certificate, which it cannot report
because it reaches no store node, and the operator revokes that one.
Expected (docs/security.md): the host stops within ten leases. --control: the operator also revokes the serial that the store has recorded.
--replaced: the operator revokes only the old serial. Expected (P6): the host keeps forwarding. With --control, nothing is revoked.
--restart-relays: with --replaced, expects today's behaviour: the host stops, and forwards again once the relays return.
--connected: the host reaches the store nodes, and so reports its new serial in time.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

IS_REPLACED, IS_CONNECTED = "--replaced" in sys.argv, "--connected" in sys.argv


def list_violations():
    with Cluster(
        relay_count=1, host_count=4, witness_count=3, lease_ms=2000, store_flags=["--max-hosts", "1"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        old_serial = cluster.get_serial("host-0")
        is_recorded = wait_until(lambda: old_serial in cluster.run_client("cluster", "certificates").stdout, 30, 0.5)
        require(is_recorded is not None, "host-0 did not report its certificate")
        cluster.stop_nodes(*cluster.relays)
        store_links = [("host-0", store) for store in cluster.stores]
        if not IS_CONNECTED:
            cluster.block_links(store_links)
        cluster.rotate_certificates("host-0")
        time.sleep(2 * cluster.lease)
        require(cluster.is_forwarded("host-0", "web", 1000), "host-0 did not forward before the revocation")
        if IS_CONNECTED:
            cluster.block_links(store_links)
        new_serial = cluster.get_serial("host-0")
        for serial in [old_serial] * (not IS_CONTROL) if IS_REPLACED else [new_serial] + [old_serial] * IS_CONTROL:
            cluster.run_client("cluster", "revoke-certificate", serial)
        timeout = 10 * cluster.lease
        is_forwarding = cluster.measure_forwarding("host-0", "web", 1000, timeout) >= timeout
        if "--restart-relays" in sys.argv:
            cluster.start_nodes(*cluster.relays)
            has_resumed = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), timeout) is not None
            violations = [f"the host forwards {timeout} s after its recorded serial was revoked"] * is_forwarding
            return violations + [f"the host does not forward {timeout} s after the relays returned"] * (not has_resumed)
        if IS_REPLACED:
            return ["the host stopped although its certificate is valid"] * (not is_forwarding)
        return [f"the revoked host still forwards after {timeout} s"] * is_forwarding


run_case(list_violations)
