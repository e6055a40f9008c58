#!/usr/bin/env python3
"""Progress: changes must be acknowledged while a majority of the stores and every witness reach each other.

Only the links between the leader and the three relays are blocked. Both followers and every host reach every node.
"""

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock

TIMEOUT_SECONDS = 60


def check_case():
    with Cluster() as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        leader = cluster.get_status()["leader"]
        follower = next(store for store in cluster.stores if store != leader)
        cluster.block_links([link for relay in cluster.relays for link in [(leader, relay), (relay, leader)]])
        start = read_clock()
        status, reply = cluster.send_request(
            "PUT",
            f"/v1/policies/acme.web?timeout_ms={TIMEOUT_SECONDS * 1000}",
            {"rules": []},
            follower,
            timeout=TIMEOUT_SECONDS + 5,
        )
        delay_seconds = read_clock() - start
        print("revocation:", status, reply.get("detail", reply))
        print("host-0 forwards under the old rule:", cluster.is_forwarded("host-0", "web", 22))
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": follower})
        start = read_clock()
        cluster.call_api("GET", f"/v1/changes/{reply['revision']}", store=follower)
        print(f"acknowledged {read_clock() - start:.1f} s after a manual leadership transfer")
    return status != 200, f"seconds without an acknowledgement (observed for {TIMEOUT_SECONDS}): {delay_seconds:.1f}"


run_case(check_case)
