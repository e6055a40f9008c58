"""A leader that can commit nothing keeps leading as long as its heartbeats are answered, and blocks a healthy majority.

Trigger, three voters, of which only the leader is faulty; the followers are healthy and reach each other:
  default  the leader's disk stalls, and its link to one follower fails;
  --mtu    the leader's packets of over 1,400 bytes are dropped (an MTU black hole), and nothing else;
  --five   five voters: the leader loses its links to two followers, and a third follower's disk stalls.
Expected (docs/store.md; "Progress: a majority of the stores reach each other"): the others elect a leader and commit.
Got: no election, and no write is acknowledged for as long as the fault lasts. The leader stays ready.
`--control` isolates the leader completely instead of partly, with the same disk fault. Needs strace.
"""

import subprocess
import sys
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster

WRITE_TIMEOUT_SECONDS = 40
STALL_MS = 600_000


def drop_large_packets(source, destinations):
    addresses = ", ".join(map(get_address, destinations))
    rule = f"ip saddr {get_address(source)} ip daddr {{ {addresses} }} ip length > 1400 drop"
    script = f"table ip mtu {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_case():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with StoreCluster(store_count=5 if "--five" in sys.argv else 3) as cluster:
        leader = cluster.find_leader()
        followers = [store for store in cluster.stores if store != leader]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
        time.sleep(1)
        tracer, cut_followers = None, []
        if "--mtu" in sys.argv:
            drop_large_packets(leader, followers)
        elif "--five" in sys.argv:
            tracer, cut_followers = cluster.delay_log_syncs(followers.pop(), STALL_MS), followers[:2]
        else:
            tracer, cut_followers = cluster.delay_log_syncs(leader, STALL_MS), followers[:1]
        if IS_CONTROL:
            cluster.isolate_nodes(leader)
        else:
            cluster.block_links([link for store in cut_followers for link in ((leader, store), (store, leader))])
        start, statuses = time.monotonic(), []
        while 200 not in statuses and time.monotonic() - start < WRITE_TIMEOUT_SECONDS:
            statuses += [
                cluster.send_request(
                    "PUT",
                    "/v1/policies/acme.web?timeout_ms=1000",
                    {"rules": build_rules(10, 1000, 500)},
                    store,
                    timeout=3,
                )[0]
                for store in followers
            ]
        seconds, metrics, is_ready = (
            time.monotonic() - start,
            cluster.get_raft_metrics(leader),
            cluster.is_ready(leader),
        )
        if tracer:
            tracer.terminate()
        if 200 in statuses:
            return False, f"a write was acknowledged after {seconds:.1f} s"
        return True, (
            f"no write was acknowledged in {seconds:.0f} s (statuses {sorted(set(statuses))}); "
            f"{leader}: is_leader {metrics.get('is_leader')}, ready {is_ready}"
        )


run_case(check_case)
