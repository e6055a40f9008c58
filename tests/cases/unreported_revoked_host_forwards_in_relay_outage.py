#!/usr/bin/env python3
"""A host whose revoked serial the store has not recorded keeps forwarding while the relays lack the capacity for the fleet.

Trigger: the fleet exceeds the store nodes' `--max-hosts`, and the relays are down. A host gets a new certificate, which it cannot report,
and the operator revokes that one.
Expected (I12): the host stops within ten leases. --control: the operator also revokes the serial that the store has recorded.
"""

import time

from fault_driver import build_rule, wait_until
from known_driver import IS_CONTROL, require, run_check
from operator_driver import OperatorCluster


def list_violations():
    with OperatorCluster(relay_count=1, host_count=4, store_flags=["--max-hosts", "1"]) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        old_serial = cluster.get_serial("host-0")
        is_recorded = wait_until(lambda: old_serial in cluster.run_client("cluster", "certificates").stdout, 30, 0.5)
        require(is_recorded is not None, "host-0 did not report its certificate")
        cluster.stop_nodes(*cluster.relays)
        flags = ["--authority-directory", cluster.authority, "--output-directory", cluster.certificates]
        cluster.run_command("certificate", "rotate", *flags, "host-0")
        time.sleep(2 * cluster.lease)
        require(cluster.is_forwarded("host-0", "web", 1000), "host-0 did not forward before the revocation")
        for serial in [cluster.get_serial("host-0")] + [old_serial] * IS_CONTROL:
            cluster.run_client("cluster", "revoke-certificate", serial)
        timeout = 10 * cluster.lease
        is_forwarding = cluster.measure_forwarding("host-0", "web", 1000, timeout) >= timeout
        return [f"the revoked host still forwards after {timeout} s"] * is_forwarding


run_check(list_violations)
