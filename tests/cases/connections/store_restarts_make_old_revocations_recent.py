#!/usr/bin/env python3
"""After rolling restarts of the store nodes, a gap drops DNS for a revocation that is older than the documented 16 minutes.

Trigger: one VM's observe mode ends, and another VM's policy loses an `allow` rule for UDP port 5000. The store nodes are restarted one
    at a time after 10 and after 18 minutes. Both VMs are then unplaced, and placed on a host that has had the policy throughout.
Expected (docs/packets.md, Gaps: a reverse that has "not been `allow` within the timeout" is unaffected; docs/architecture.md, Revocation
    records: after a restart, "possibly by the rules of the last 16 minutes"): the queries of both VMs are forwarded.
Got: `connection_revoked` for the first VM, 18 minutes after its observe mode ended. The second VM's queries pass.
--short: the UDP timeout is 15 s, and there is one rolling restart, after 45 s.
--control: no store node is restarted.

The retention of 16 minutes has no option, so without --short the case takes 19 minutes.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.gaps import (
    SERVICE_PORT,
    build_timeout_flags,
    create_gap,
    list_query_violations,
    restart_stores,
    sleep_until,
)
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import read_clock

RESTART_MINUTES, NODE_FLAGS = ((0.75,), build_timeout_flags(15)) if "--short" in sys.argv else ((10, 18), {})


def list_violations():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True, node_flags=NODE_FLAGS) as cluster:
        cluster.create_vm("observed", "host-0", [EGRESS_RULE], mode="observe")
        cluster.create_vm("edited", "host-0", [EGRESS_RULE, build_rule("service", SERVICE_PORT)])
        cluster.call_api("PUT", "/v1/vms/neighbor", {"tenant": "acme", "policies": ["acme.edited"]})
        cluster.call_api("POST", "/v1/vms/neighbor/place", {"host": "host-1"})
        cluster.call_api("PATCH", "/v1/vms/observed", {"mode": "enforce"})
        cluster.call_api("PATCH", "/v1/policies/acme.edited", {"remove": ["service"]})
        changed_at = read_clock()
        for minutes in RESTART_MINUTES:
            sleep_until(changed_at + 60 * minutes)
            if not IS_CONTROL:
                restart_stores(cluster)
        cluster.forget_connections()
        violations = []
        for vm, change in [("observed", "observe mode ended"), ("edited", f"port {SERVICE_PORT} was closed")]:
            create_gap(cluster, vm, "host-1")
            violations += list_query_violations("host-1", vm, f"{read_clock() - changed_at:.0f} s after {change}")
        return violations


run_case(list_violations)
