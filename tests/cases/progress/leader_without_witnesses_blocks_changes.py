#!/usr/bin/env python3
"""A leader that is cut off from the dedicated witnesses keeps leading, and one dead host then blocks changes without limit.

Trigger: the links between the leader and the three dedicated witnesses are dropped. The witnesses run, and reach the
other two store nodes and every host. host-0 is killed, and a policy that it shares with host-1 is changed.
Expected: 200 within a few leases. Only a minority of the store nodes is cut off, and each witness set has all its members.
Got: 504 after nine leases. The leader hands over when another voter reaches more relays, but not for witnesses.
--control cuts a follower off from the witnesses in place of the leader.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE

TIMEOUT_SECONDS = 45


def change_policy_of_dead_host():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.shared", {"rules": [ALLOW_RULE]})
        for host in cluster.hosts:
            cluster.call_api("PUT", f"/v1/vms/vm-{host}", {"tenant": "acme", "policies": ["acme.shared"]})
            cluster.call_api("POST", f"/v1/vms/vm-{host}/place", {"host": host})
        leader = cluster.get_status()["leader"]
        follower = next(store for store in cluster.stores if store != leader)
        links = [(follower if IS_CONTROL else leader, witness) for witness in cluster.witnesses]
        cluster.block_links(links + [link[::-1] for link in links])
        cluster.stop_nodes("host-0")
        status, reply, seconds = cluster.send_timed_request(
            "PUT",
            f"/v1/policies/acme.shared?timeout_ms={TIMEOUT_SECONDS * 1000}",
            {"rules": []},
            timeout=TIMEOUT_SECONDS + 10,
        )
        if status not in (200, 504):
            raise RuntimeError(f"the change returned {status}: {reply}")
        summary = f"the change returned {status} after {seconds:.1f} s; leader {leader}, now {cluster.get_status().get('leader')}"
        if status == 504:
            print(reply["detail"])
            cluster.run_client("cluster", "transfer-leadership", follower)
            status_after, _, seconds = cluster.send_timed_request(
                "GET", f"/v1/changes/{reply['revision']}", store=follower
            )
            summary += f"; after a manual transfer to {follower}: {status_after} in {seconds:.1f} s"
        return status == 504, summary


run_case(change_policy_of_dead_host)
