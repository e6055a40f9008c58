#!/usr/bin/env python3
"""In a gap, the revocation of UDP from one private network drops every DNS query to any other address.

Trigger: the VM has a policy that admits UDP from 192.168.0.0/16. That policy is detached, and the VM is unplaced and placed again.
Expected (docs/packets.md, Gaps: a packet whose reverse has "not been `allow` within the timeout" is judged as without a gap): queries to
    a server outside that network are forwarded.
Got: `connection_revoked` for each, for 180 s.
--set: the rule names an address set with that network, and is removed from its policy.
--members: the rule stays, and its set loses 8,193 members of that network.
--control: the rule has the prefix itself, and is removed from its policy. With --members, the set loses 8,192 members.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.gaps import INGRESS_UDP_RULE, create_gap, list_query_violations
from driver.rules import EGRESS_RULE

NETWORK = "192.168.0.0/16"
MEMBERS = [f"192.168.{index // 128}.{index % 128 * 2}/32" for index in range(8193)]


def list_violations():
    edits_members = "--members" in sys.argv
    has_set = edits_members or ("--set" in sys.argv and not IS_CONTROL)
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.call_api("PUT", "/v1/address-sets/acme.peers", {"addresses": MEMBERS if edits_members else [NETWORK]})
        rule = {**INGRESS_UDP_RULE, **({"source_set": "acme.peers"} if has_set else {"source": NETWORK})}
        cluster.call_api("PUT", "/v1/policies/acme.peers", {"rules": [rule]})
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.peers", "acme.vm"]})
        if edits_members:
            cluster.call_api("PUT", "/v1/address-sets/acme.peers", {"addresses": MEMBERS[:1] if IS_CONTROL else []})
        elif has_set or IS_CONTROL:
            cluster.call_api("PATCH", "/v1/policies/acme.peers", {"remove": [rule["id"]]})
        else:
            cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm"]})
        require(not list_query_violations("host-0", "vm", "without a gap"), "queries are dropped without a gap")
        create_gap(cluster, "vm", "host-0")
        return list_query_violations("host-0", "vm", f"after a revocation within {NETWORK}")


run_case(list_violations)
