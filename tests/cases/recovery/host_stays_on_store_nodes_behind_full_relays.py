#!/usr/bin/env python3
"""A host that has taken two store nodes does not return to a dedicated relay with room, if several better relays are full.

Trigger: the six relays of the hosts' zone are full (--max-hosts 0 stands for other hosts). relay-0, of another zone, has room.
It is stopped for 15 s, so the hosts take two store nodes each, and is started again.
Expected (docs/architecture.md, "Dedicated relays rank before store nodes"): the hosts return to relay-0.
Got: two admitted links clear the refusal counts, so the full relays take turns, and relay-0 is never tried.
--control: only one relay is full.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.waiting import wait_until

OUTAGE_SECONDS, TIMEOUT_SECONDS = 15, 45


class ZonedCluster(Cluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node in self.hosts:
            command += ["--zone", "local"]
        elif node in self.relays:
            command += ["--zone", "remote"] if node == "relay-0" else ["--zone", "local", "--max-hosts", "0"]
        return command


def restart_relay_with_room():
    with ZonedCluster(relay_count=2 if IS_CONTROL else 7, host_count=3, witness_count=3, settle_seconds=6) as cluster:
        list_links = lambda: {host: cluster.list_linked_nodes(host) for host in cluster.hosts}
        print("before the outage:", list_links())
        cluster.stop_nodes("relay-0", signal_number=signal.SIGTERM)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes("relay-0")
        list_absent_hosts = lambda: [host for host, nodes in list_links().items() if "relay-0" not in nodes]
        seconds = wait_until(lambda: not list_absent_hosts(), TIMEOUT_SECONDS, 0.2)
        print("at the end:", list_links())
        if seconds is not None:
            return False, f"every host returned to relay-0 within {seconds:.1f} s"
        return True, f"{list_absent_hosts()} have not returned to relay-0 after {TIMEOUT_SECONDS} s"


run_case(restart_relay_with_room)
