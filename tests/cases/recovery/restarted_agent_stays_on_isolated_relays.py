#!/usr/bin/env python3
"""An agent without a session never leaves relays that are cut off from the store, so its VMs stay closed.

Trigger: both dedicated relays are cut off from the store nodes. Each host reaches the relays, the store nodes and the
witnesses. Its agent is then restarted with SIGTERM.
Expected: the new agent opens a session through a store node's relay, which its directory lists, and the gate reopens
within seconds, as it does when the relays are down ("The hosts move to the store nodes", docs/operations.md).
Got: the relays answer its pings, so it keeps both links. It has no session after 45 s, and drops all traffic.
--control also kills the relays, 2 s after the restart.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

TIMEOUT_SECONDS = 45


def restart_agent_behind_isolated_relays():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        links = [(relay, store) for relay in cluster.relays for store in cluster.stores]
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(8)
        cluster.stop_nodes(*cluster.hosts, signal_number=signal.SIGTERM)
        cluster.start_nodes(*cluster.hosts)
        time.sleep(2)
        if IS_CONTROL:
            cluster.stop_nodes(*cluster.relays)
        list_closed_hosts = lambda: [
            host for host in cluster.hosts if not cluster.is_forwarded(host, f"vm-{host}", ALLOWED_PORT)
        ]
        seconds = wait_until(lambda: not list_closed_hosts(), TIMEOUT_SECONDS, interval=0.2)
        if seconds is not None:
            return False, f"every gate reopened within {seconds:.1f} s"
        closed_hosts = list_closed_hosts()
        for host in closed_hosts:
            print(cluster.get_agent_status(host))
        return (
            True,
            f"{len(closed_hosts)} of {len(cluster.hosts)} restarted agents drop all traffic after {TIMEOUT_SECONDS} s",
        )


run_case(restart_agent_behind_isolated_relays)
