#!/usr/bin/env python3
"""Takeovers while the dedicated relays are unreachable put a healthy host on probation, and it then drops traffic.

Trigger: every host is cut off from both dedicated relays, and has moved to the store nodes' relays. host-0's agent is
then taken over every 3 s, while its policy changes 20 times per second.
Expected: neither a relay failure nor a takeover drops permitted traffic (P6), or counts as the host's own delay.
Got: each successor forgets which relays failed, and takes about 0.65 s to find a working one. The leader blames the
host, and gives it leases of 200 ms after five takeovers. Later takeovers drop traffic.
--control leaves out the partition.
"""

import concurrent.futures
import itertools
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule

TAKEOVER_COUNT, TAKEOVER_INTERVAL_SECONDS = 20, 3


def take_over_repeatedly():
    with (
        Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        links = [(host, relay) for host in cluster.hosts for relay in cluster.relays]
        cluster.block_links([] if IS_CONTROL else links + [link[::-1] for link in links])
        time.sleep(10)
        prober, ports, stop_event = Prober(cluster, "host-0", "vm", 0.005), itertools.count(2000), threading.Event()

        def write_changes():
            while not stop_event.wait(0.05):
                cluster.call_api(
                    "PUT", "/v1/policies/acme.vm", {"rules": [ALLOW_RULE, build_rule("other", next(ports))]}
                )

        writer = executor.submit(write_changes)
        try:
            for _ in range(TAKEOVER_COUNT):
                predecessor = cluster.processes["host-0"]
                cluster.start_nodes("host-0", flags=["--take-over"])
                predecessor.wait(20)
                time.sleep(TAKEOVER_INTERVAL_SECONDS)
        finally:
            stop_event.set()
        writer.result()
        prober.stop()
        host, drop_count = cluster.get_host("host-0"), len(prober.list_drop_times())
        return drop_count > 0, (
            f"host-0 dropped {drop_count} of {len(prober.samples)} permitted probes; is_on_probation is "
            f"{host['is_on_probation']}, and the causes are {host['dropped_vm_seconds_by_cause']}"
        )


run_case(take_over_repeatedly)
