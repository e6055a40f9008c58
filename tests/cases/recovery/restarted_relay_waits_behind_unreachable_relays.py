#!/usr/bin/env python3
"""After one refused connection, a host does not return to its restarted relay until it has tried every other relay.

Trigger: the hosts' zone has two relays. Six relays of another zone are in the directory, and the hosts' packets to them are
dropped. One relay of the hosts' zone is stopped for 4 s. The other one hangs 10 s after that relay has returned.
Expected (docs/architecture.md, "No change waits for an agent to notice a failed relay"): each host has both links again within
seconds, as in 895b4a73, so the hang delays no change.
Got: each host has one link for about 30 s, and the changes wait until the hosts have found another relay.
--control: the hosts reach the other zone.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import LOCAL_RELAYS, ZonedCluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

RESTART_SECONDS, RECOVERY_SECONDS, DELAY_LIMIT_SECONDS = 4, 10, 0.5


def restart_local_relay():
    with ZonedCluster(relay_count=8, host_count=3, witness_count=3, settle_seconds=6) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        list_links = lambda: {host: cluster.list_linked_nodes(host) for host in cluster.hosts}
        has_local_links = lambda: all(links == LOCAL_RELAYS for links in list_links().values())
        if wait_until(has_local_links, 20, 0.2) is None:
            raise RuntimeError(f"the hosts do not use {LOCAL_RELAYS}: {list_links()}")
        if not IS_CONTROL:
            cluster.block_links([(host, relay) for host in cluster.hosts for relay in cluster.relays[2:]])
        cluster.stop_nodes("relay-0", signal_number=signal.SIGTERM)
        time.sleep(RESTART_SECONDS)
        cluster.start_nodes("relay-0")
        time.sleep(RECOVERY_SECONDS)
        links = list_links()
        print(f"links {RECOVERY_SECONDS} s after the return of relay-0: {links}")
        probers = [Prober(cluster, host, f"vm-{host}", 0.01) for host in cluster.hosts]
        cluster.signal_nodes(signal.SIGSTOP, "relay-1")
        body = {"add": [build_rule("second", 1001)]}
        change_policy = lambda host: cluster.send_timed_request("PATCH", f"/v1/policies/acme.vm-{host}", body)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            results = list(executor.map(change_policy, cluster.hosts))
        time.sleep(3)
        for prober in probers:
            prober.stop()
        if any(status != 200 for status, _, _ in results):
            raise RuntimeError(f"a change failed: {results}")
        delay = max(seconds for _, _, seconds in results)
        single_link_count = sum(len(nodes) < 2 for nodes in links.values())
        drop_count = sum(len(prober.list_drop_times()) for prober in probers)
        summary = f"{single_link_count} of {len(links)} hosts had one link, the slowest change took {delay:.2f} s"
        return single_link_count > 0 and delay > DELAY_LIMIT_SECONDS, f"{summary}, and {drop_count} probes were dropped"


run_case(restart_local_relay)
