"""A leader without relays or witnesses keeps trying to hand over to one unreachable voter, and changes wait without limit.

Trigger: the leader is cut off from the dedicated witnesses and from one follower, as by one partition between two zones.
    That follower was restarted last. The other follower reaches every node. host-0 is killed, and its policy is changed.
    --relays: the leader is cut off from the relays in place of the witnesses, the store nodes have no room for the hosts,
    as in a large fleet, and no host fails.
Expected: 200 within a few leases, after a handover to the follower that reaches every node.
Got: 504, until an operator transfers the leadership.
Control: the leader reaches both followers.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until

TIMEOUT_SECONDS = 20
is_cut_from_relays = "--relays" in sys.argv


def change_policy():
    options = {"host_count": 6, "store_flags": ["--max-hosts", "1"]} if is_cut_from_relays else {}
    with Cluster(relay_count=2, witness_count=3, lease_ms=2000, settle_seconds=6, **options) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.shared", {"rules": [ALLOW_RULE]})
        for host in cluster.hosts:
            cluster.call_api("PUT", f"/v1/vms/vm-{host}", {"tenant": "acme", "policies": ["acme.shared"]})
            cluster.call_api("POST", f"/v1/vms/vm-{host}/place", {"host": host})
        leader = cluster.get_status()["leader"]
        reachable, unreachable = [store for store in cluster.stores if store != leader]
        cluster.stop_nodes(unreachable, signal_number=signal.SIGTERM)
        time.sleep(1)
        cluster.start_nodes(unreachable)
        if wait_until(lambda: cluster.send_request("GET", "/readyz", store=unreachable)[0] == 200, 20) is None:
            raise RuntimeError(f"{unreachable} was not ready within 20 s")
        time.sleep(5)
        peers = (cluster.relays if is_cut_from_relays else cluster.witnesses) + ([] if IS_CONTROL else [unreachable])
        links = [(leader, peer) for peer in peers]
        cluster.block_links(links + [link[::-1] for link in links])
        if not is_cut_from_relays:
            cluster.stop_nodes("host-0")
        path = f"/v1/policies/acme.shared?timeout_ms={TIMEOUT_SECONDS * 1000}"
        status, reply, seconds = cluster.send_timed_request("PUT", path, {"rules": []}, store=reachable)
        if status not in (200, 504):
            raise RuntimeError(f"the change returned {status}: {reply}")
        summary = f"the change returned {status} after {seconds:.1f} s; leader {leader}, now {cluster.get_status().get('leader')}"
        if status == 504:
            print(reply["detail"])
            print(*[line for line in cluster.read_log(leader).splitlines() if "not transferred" in line][-1:])
            cluster.call_api("PUT", "/v1/cluster/leader", {"leader": reachable}, store=reachable)
            path = f"/v1/changes/{reply['revision']}"
            status_after, _, seconds = cluster.send_timed_request("GET", path, store=reachable)
            summary += f"; after a manual transfer to {reachable}: {status_after} in {seconds:.1f} s"
        return status == 504, summary


run_case(change_policy)
