#!/usr/bin/env python3
"""One tenant's replacements of a small, wide policy, within the default quotas, delay other tenants' changes by many seconds.

Trigger: 60 hosts behind two relays. Each relay sends to its hosts at 10 Mbit/s for each host, which is 10 Gbit/s for the 1,000
hosts of docs/performance.md, Sizing. The tenant `busy` has one VM on each host, under one policy of 55 rules with long
descriptions. For 40 s it replaces them 180 times a second with `?wait=false`. Each request has under 64 KiB, and so draws on no
quota but the 200 writes a second. There is no fault.
Expected (docs/api.md, Overload: writes wait for their turn when the store cannot deliver changes as fast as they arrive, and "a
caller below its fair share does not wait behind busier ones"; Sizing: a relay needs 256 MiB): the one-rule changes of the tenant
`neighbor` have a median below 1 s, and a relay stays below 512 MiB. The store may refuse or slow the replacements.
Got: no replacement is refused. The neighbor's changes take 11 to 30 s at the median, and each relay takes 1.3 GiB, which
is 40 MiB for each of its hosts.
--control: the rules have no descriptions.
--plain: the policy has 430 ordinary rules without descriptions.
Options: --hosts N, --mbit-per-host N, --rate N, --seconds N.
Needs `tc` with the `htb` queueing discipline.
"""

import argparse

from driver.api import encode_json
from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, TrafficMonitor, run_in_background
from driver.overload import CpuMeter, limit_bandwidth, send_paced_requests
from driver.rules import build_rules, generate_rules

MAX_MEDIAN_MS, MAX_RELAY_MIB = 1000, 512
VERSION_COUNT = 200


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--plain", action="store_true")
    for name, default in [("--hosts", 60), ("--mbit-per-host", 10), ("--rate", 180), ("--seconds", 40)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def build_bodies(options):
    if options.plain and not options.control:
        return [encode_json({"rules": generate_rules(430, seed)}) for seed in range(VERSION_COUNT)]
    description_bytes = 0 if options.control else 1000
    return [encode_json({"rules": build_rules(55, 1 + port, description_bytes)}) for port in range(VERSION_COUNT)]


def check_case():
    options = parse_options()
    with LoadCluster(host_count=options.hosts) as cluster:
        hosts, relays, bodies = cluster.list_nodes("agent"), cluster.list_nodes("relay"), build_bodies(options)
        neighbor_token = cluster.create_tenant("neighbor", hosts[:1])
        cluster.create_tenant("idle", hosts)
        busy_token = cluster.create_tenant("busy", hosts)
        limit_bandwidth(cluster, relays, hosts, options.mbit_per_host * options.hosts // len(relays))

        def build_request(index):
            return "PUT", "/v1/policies/busy.main?wait=false", bodies[index % len(bodies)], busy_token

        def send_edits():
            return cluster.run_async(send_paced_requests(cluster, build_request, options.rate, options.seconds, 16))[0]

        targets = [(host, f"idle-{index}") for index, host in enumerate(hosts)]
        meter = CpuMeter(cluster, [*cluster.stores, *relays, hosts[0]])
        with (
            run_in_background(send_edits, f"the statuses of the replacements of {len(bodies[0])} bytes"),
            TrafficMonitor(cluster, targets, interval=0.25) as monitor,
        ):
            (latencies,) = cluster.run_async(cluster.measure_changes("neighbor", neighbor_token, options.seconds, 5))
        print(f"cores: {meter.get_cores()}")
        require(cluster.find_leader() == cluster.leader, "the leader has changed")
        relay_mib = [cluster.get_memory_mib(relay, "VmHWM") for relay in relays]
        has_bug = latencies.get_percentile(50) > MAX_MEDIAN_MS or max(relay_mib) > MAX_RELAY_MIB
        return has_bug or monitor.get_longest_outage() > 0, (
            f"another tenant's one-rule changes: {latencies}; the relays took {relay_mib} MiB; "
            f"a third tenant's traffic was {monitor}"
        )


run_case(check_case)
