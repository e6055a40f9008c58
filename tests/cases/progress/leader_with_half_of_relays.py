#!/usr/bin/env python3
"""A leader that reaches exactly half of the relays keeps its role. This checks that no host depends on a handover.

Trigger: the leader is cut off from two of four relays, while the rules of a VM on each of eight hosts change.
Expected (P6, Progress): every change is enforced, and no host drops permitted traffic.
--control: no link is cut.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule

ROUND_COUNT = 40


def check_progress():
    with Cluster(relay_count=4, host_count=8, witness_count=3, settle_seconds=6) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        leader = cluster.get_status()["leader"]
        probers = [Prober(cluster, host, f"vm-{host}", interval=0.02) for host in cluster.hosts]
        links = [] if IS_CONTROL else [(leader, relay) for relay in cluster.relays[:2]]
        cluster.block_links(links + [link[::-1] for link in links])
        failure_count, longest_seconds = 0, 0
        for port in range(2000, 2000 + ROUND_COUNT):
            for host in cluster.hosts:
                body = {"rules": [ALLOW_RULE, build_rule("other", port)]}
                status, _, seconds = cluster.send_timed_request(
                    "PUT", f"/v1/policies/acme.vm-{host}", body, store=leader
                )
                failure_count += status != 200
                longest_seconds = max(longest_seconds, seconds)
            time.sleep(0.25)
        for prober in probers:
            prober.stop()
        drop_count = sum(len(prober.list_drop_times()) for prober in probers)
        return failure_count + drop_count > 0, (
            f"{failure_count} changes failed, the slowest took {longest_seconds:.2f} s, and {drop_count} packets were "
            f"dropped; the leader was {leader}, and is {cluster.get_status()['leader']}"
        )


run_case(check_progress)
