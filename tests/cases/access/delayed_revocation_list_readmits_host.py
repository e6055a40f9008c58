#!/usr/bin/env python3
"""A former leader's delayed revocation list overwrites a relay's newer one, and a revoked host forwards without limit.

Trigger: the leader's packets to relay-0 are dropped for 1.1 s. Meanwhile host-2's certificate is revoked, the leadership
moves, and host-1's certificate is revoked. TCP then delivers the first list, which lacks host-1.
Expected: "A revoked host stops forwarding after about one lease" (docs/security.md), and stays closed.
Got: the relay replaces its list with the older one and admits host-1, which meets its floor and renews from then on.
--control drops the same packets, but revokes host-2's certificate before that.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import read_clock

# Below the relay's link timeout of 2 s.
PARTITION_SECONDS = 1.1
OBSERVATION_SECONDS = 30


def revoke_certificate(cluster, host):
    serial = re.search(r'serial="(\w+)"', cluster.read_log(host)).group(1)
    cluster.call_api("POST", "/v1/revoked-certificates", {"serial": serial})


def revoke_across_election():
    with Cluster(relay_count=2, host_count=3, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-1", [ALLOW_RULE])
        old_leader = cluster.get_status()["leader"]
        new_leader = next(store for store in cluster.stores if store != old_leader)
        if IS_CONTROL:
            revoke_certificate(cluster, "host-2")
            time.sleep(0.2)
        cluster.block_links([(old_leader, "relay-0")])
        healed_at = read_clock() + PARTITION_SECONDS
        if not IS_CONTROL:
            revoke_certificate(cluster, "host-2")
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": new_leader})
        revoke_certificate(cluster, "host-1")
        time.sleep(max(0, healed_at - read_clock()))
        cluster.block_links([])
        time.sleep(OBSERVATION_SECONDS)
        is_forwarded, host = cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), cluster.get_host("host-1")
        return is_forwarded, (
            f"{OBSERVATION_SECONDS} s after its revocation, host-1 {'forwards' if is_forwarded else 'drops'}; "
            f"its state is {host['state']}, and its relay {host.get('relay')}"
        )


run_case(revoke_across_election)
