#!/usr/bin/env python3
"""While one zone is isolated, a gap in any other zone drops DNS for every revocation since the isolation, however old.

Trigger: zone b is cut off. In zone a, a VM's observe mode ends, and that is acknowledged. Four UDP timeouts later, the VM is unplaced and
    placed on another host of zone a. The timeout is 5 s, not 180 s.
Expected (docs/packets.md, Gaps: a packet whose reverse has "not been `allow` within the timeout" is judged as without a gap): the guest's
    DNS queries are forwarded. The VM has never been in zone b.
Got: `connection_revoked` for each, until the gap ends.
--rule: an ingress `allow` rule for UDP is removed, in place of the end of observe mode.
--default-timeout: the timeout is 180 s, and the placement follows the change by 300 s.
--control: no zone is cut off.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.gaps import INGRESS_UDP_RULE, build_timeout_flags, create_gap, list_query_violations
from driver.rules import EGRESS_RULE
from driver.zone_cluster import ZoneWitnessCluster

TIMEOUT_SECONDS, DELAY_SECONDS = (180, 300) if "--default-timeout" in sys.argv else (5, 20)


def list_violations():
    removes_rule = "--rule" in sys.argv
    flags = {} if "--default-timeout" in sys.argv else build_timeout_flags(TIMEOUT_SECONDS)
    with ZoneWitnessCluster(hosts_per_zone=2, has_runtime_directories=True, node_flags=flags) as cluster:
        rules = [EGRESS_RULE, INGRESS_UDP_RULE] if removes_rule else [EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules, mode="enforce" if removes_rule else "observe")
        if not IS_CONTROL:
            cluster.isolate_zones("b")
            cluster.wait_for_zone_state("b", "isolated", 40)
        if removes_rule:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": [INGRESS_UDP_RULE["id"]]})
        else:
            cluster.call_api("PATCH", "/v1/vms/vm", {"mode": "enforce"})
        time.sleep(DELAY_SECONDS)
        create_gap(cluster, "vm", "host-3")
        description = f"{DELAY_SECONDS} s after the revocation, with a timeout of {TIMEOUT_SECONDS} s"
        return list_query_violations("host-3", "vm", description)


run_case(list_violations)
