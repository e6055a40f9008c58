#!/usr/bin/env python3
"""Relays repeat the fetches of large bodies that are still in transit, and the store nodes queue a copy for each fetch.

Trigger: a fleet with 30 relays, as 30,000 hosts have, in which each store node sends to the relays at 1 Gbit/s. The tenant `busy`
has 8 policies of 14,000 rules with long descriptions, 14 MB each, which is a quarter of its default quota of bytes. One bulk load
places a VM with these policies on each of 30 hosts. There is no fault.
Expected (docs/performance.md, Sizing: a store node needs 4 GiB for 30,000 hosts; docs/architecture.md, Rule bodies: a relay
"fetches each miss once", and "a large policy delays no other change"): a store node grows by less than 1.5 GiB, which is 13 times
the size of the bodies.
Got: each store node grows by about 4 GiB, and closes links to relays, the leader's included, because their send queues are
full. Another tenant's one-rule changes take up to 0.4 s.
--control: the rules have no descriptions, so each body has under 0.5 MB.
Options: --relays N, --hosts N, --mbit N.
Needs `tc` with the `htb` queueing discipline.
"""

import argparse
import re

from driver.api import encode_json
from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, TrafficMonitor
from driver.namespaces import run_shell
from driver.overload import limit_bandwidth
from driver.rules import BASE_RULE, build_rules
from driver.waiting import read_clock

POLICY_COUNT, RULE_COUNT, DESCRIPTION_BYTES = 8, 14_000, 1000
MAX_GROWTH_MIB = 1536
WINDOW_SECONDS, TIMEOUT_SECONDS = 5, 120


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in [("--relays", 30), ("--hosts", 30), ("--mbit", 1000)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def read_sent_mib():
    return sum(map(int, re.findall(r"Sent (\d+)", run_shell("tc -s class show dev lo")))) >> 20


def check_case():
    options = parse_options()
    with LoadCluster(host_count=options.hosts + 1, relay_count=options.relays) as cluster:
        *hosts, neighbor_host = [f"host-{index}" for index in range(options.hosts + 1)]
        neighbor_token = cluster.create_tenant("neighbor", [neighbor_host])
        busy_token = cluster.create_tenant_token("busy")
        rules = build_rules(RULE_COUNT, description_bytes=0 if options.control else DESCRIPTION_BYTES)
        body, policies = (
            encode_json({"rules": [BASE_RULE, *rules]}),
            [f"busy.p{index}" for index in range(POLICY_COUNT)],
        )
        for policy in policies:
            cluster.call_api("PUT", f"/v1/policies/{policy}", body, token=busy_token)
        limit_bandwidth(cluster, cluster.stores, cluster.list_nodes("relay"), options.mbit)
        start_mib, start_time = [cluster.get_memory_mib(store, "VmHWM") for store in cluster.stores], read_clock()
        cluster.create_vms("busy", {f"busy-{host}": host for host in hosts}, policies)
        with TrafficMonitor(cluster, [(neighbor_host, "neighbor-0")]) as monitor:
            open_count = 0
            while open_count < len(hosts) and read_clock() < start_time + TIMEOUT_SECONDS:
                (latencies,) = cluster.run_async(
                    cluster.measure_changes("neighbor", neighbor_token, WINDOW_SECONDS, 10)
                )
                open_count = sum(cluster.send_syn(host, f"busy-{host}") == "forwarded" for host in hosts)
                print(
                    f"{read_clock() - start_time:.0f} s: {open_count} open gates, {read_sent_mib()} MiB sent to the relays, "
                    f"store nodes {[cluster.get_memory_mib(store) for store in cluster.stores]} MiB; "
                    f"another tenant's changes: {latencies}",
                    flush=True,
                )
        require(all(map(cluster.is_running, cluster.stores)), "a store node has exited")
        peak_mib = [cluster.get_memory_mib(store, "VmHWM") for store in cluster.stores]
        growth_mib = [peak - start for start, peak in zip(start_mib, peak_mib, strict=True)]
        has_bug = max(growth_mib) > MAX_GROWTH_MIB or open_count < len(hosts) or monitor.get_longest_outage() > 0
        return has_bug, (
            f"the store nodes grew by {growth_mib} MiB, and closed {cluster.count_log_matches('send queue', 'store')} links "
            f"for a full queue; {open_count} of {len(hosts)} gates opened; another tenant's traffic was {monitor}"
        )


run_case(check_case)
