#!/usr/bin/env python3
"""A revoked host keeps forwarding for as long as the relays lack the capacity for the fleet.

Trigger: the fleet exceeds the store nodes' `--max-hosts`, and the relays are down. The store and the witnesses are healthy. The
operator revokes one host's certificate.
Expected (docs/security.md, Revoke: "A revoked host stops forwarding after about one lease"): it stops within ten leases,
and the other hosts keep forwarding. --control: the relays run.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def list_violations():
    with Cluster(
        relay_count=1, host_count=4, witness_count=3, lease_ms=2000, store_flags=["--max-hosts", "1"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.create_vm("other", "host-1", [build_rule("service", 1000)])
        if not IS_CONTROL:
            cluster.stop_nodes(*cluster.relays)
        time.sleep(2 * cluster.lease)
        require(cluster.is_forwarded("host-0", "web", 1000), "host-0 did not forward before the revocation")
        print(cluster.run_client("cluster", "revoke-certificate", cluster.get_serial("host-0")).stdout, end="")
        timeout = 10 * cluster.lease
        forwarding_seconds = cluster.measure_forwarding("host-0", "web", 1000, timeout)
        print(f"host-0 forwarded for {forwarding_seconds:.1f} s, with a lease of {cluster.lease} s")
        violations = [f"the revoked host still forwards after {timeout} s"] if forwarding_seconds >= timeout else []
        if not cluster.is_forwarded("host-1", "other", 1000):
            violations.append("host-1, which is not revoked, drops permitted traffic")
        return violations


run_case(list_violations)
