#!/usr/bin/env python3
"""A rolling restart of a zone's two relays drops permitted traffic, if the hosts cannot reach the other zone.

Trigger: the hosts' packets to the store nodes and to ten relays of another zone are dropped. They reach both relays of their
zone and the dedicated witnesses. One relay is stopped for 4 s, and the other 10 s after its return. A rule then changes.
Expected (P6, docs/operations.md): no drop, as in 895b4a73, because the first relay has been serving for 10 s.
Got: the hosts have not returned to it, and try the unreachable relays first. They drop traffic for about 5 s.
--control: the first relay is not restarted.
--fast: the first relay is stopped for 7 s, and the other 3 s after its return, with six hosts. The result depends on jitter.
"""

import concurrent.futures
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import LOCAL_RELAYS, ZonedCluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

HOST_COUNT, RESTART_SECONDS, RECOVERY_SECONDS = (6, 7, 3) if "--fast" in sys.argv else (3, 4, 10)


def restart_local_relay():
    with ZonedCluster(relay_count=12, host_count=HOST_COUNT, witness_count=3, settle_seconds=6) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        list_links = lambda: {host: cluster.list_linked_nodes(host) for host in cluster.hosts}
        has_local_links = lambda: all(links == LOCAL_RELAYS for links in list_links().values())
        if wait_until(has_local_links, 20, 0.2) is None:
            raise RuntimeError(f"the hosts do not use {LOCAL_RELAYS}: {list_links()}")
        cluster.block_links([(host, node) for host in cluster.hosts for node in cluster.relays[2:] + cluster.stores])
        if not IS_CONTROL:
            cluster.stop_nodes("relay-0", signal_number=signal.SIGTERM)
            time.sleep(RESTART_SECONDS)
            cluster.start_nodes("relay-0")
        time.sleep(RECOVERY_SECONDS)
        links = list_links()
        print(f"links {RECOVERY_SECONDS} s after the return of relay-0: {links}")
        probers = [Prober(cluster, host, f"vm-{host}", 0.01) for host in cluster.hosts]
        cluster.stop_nodes("relay-1", signal_number=signal.SIGTERM)
        body = {"add": [build_rule("second", 1001)]}
        change_policy = lambda host: cluster.send_timed_request("PATCH", f"/v1/policies/acme.vm-{host}", body)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            results = list(executor.map(change_policy, cluster.hosts))
        time.sleep(6)
        for prober in probers:
            prober.stop()
        if any(status != 200 for status, _, _ in results):
            raise RuntimeError(f"a change failed: {results}")
        delay = max(seconds for _, _, seconds in results)
        single_link_count = sum(len(nodes) < 2 for nodes in links.values())
        drop_count = sum(len(prober.list_drop_times()) for prober in probers)
        probe_count = sum(len(prober.samples) for prober in probers)
        summary = f"{single_link_count} of {len(links)} hosts had one link, the slowest change took {delay:.2f} s"
        return drop_count > 0, f"{summary}, and {drop_count} of {probe_count} probes were dropped"


run_case(restart_local_relay)
