#!/usr/bin/env python3
"""Counts the permitted frames that a flooded port loses during changes that revoke nothing.

The agent's worker has the last CPU to itself, and the others flood. Needs root, and at least two CPUs.
"""

import argparse
import os
import statistics
import time
from collections.abc import Callable

from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.frame_flood import DELIVERED_COUNT, SENT_COUNT, Flow, FrameFlood, Template
from testbed.namespaces import check_condition, open_testbed

VM, MAC, ADDRESS = "vm", "52:54:00:00:00:01", "10.0.0.1"
RULES = [create_rule("udp", "egress", "udp")]
FILLERS = [create_rule(f"r{port}", "egress", "sctp", destination_ports=str(port)) for port in range(1, 41)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--flows", type=int, default=20000)
    parser.add_argument("--repeats", type=int, default=10)
    arguments = parser.parse_args()
    *flood_cpus, worker_cpu = sorted(os.sched_getaffinity(0))
    with open_testbed() as testbed:
        cluster, flood = Cluster(testbed, arguments.binary), FrameFlood(testbed)
        host = cluster.add_host("env", "EPOCHWALL_WORKERS=1", f"EPOCHWALL_WORKER_CPUS={worker_cpu}")
        cluster.create_vm(VM, host, RULES, MAC, [ADDRESS])
        cluster.call_api("PUT", "policies/other", {"rules": FILLERS})
        flood.add_port(host, VM)
        for index in range(arguments.flows):
            flow = Flow(VM, "steady", MAC, (ADDRESS, "10.1.0.1"), (10000 + index, 5000))
            flood.templates.append(Template(flow, host.id, True, None))
        os.sched_setaffinity(0, flood_cpus)
        flood.start_flood(len(flood_cpus))
        indexes = flood.select_templates(lambda _: True)
        time.sleep(2)

        def call_alternately(method: str, path: str, key: str, *values: object) -> Callable[[int], object]:
            return lambda index: cluster.call_api(method, path, {key: values[index % 2]})

        def edit_rule(index: int) -> None:
            cluster.call_api("PATCH", f"policies/{VM}", {"remove": ["r1"]} if index % 2 else {"add": FILLERS[:1]})

        def read_counts() -> list[int]:
            port = host.run_local_command("port", "list")[0]
            counts = [sum(flood.read_field(field, indexes)) for field in (SENT_COUNT, DELIVERED_COUNT)]
            return [*counts, port["flow_cache"]["forwarded"], port["receive_errors"]]

        actions: dict[str, Callable[[int], object]] = {
            "nothing": lambda _: None,
            "a one-rule edit": edit_rule,
            "a replacement": call_alternately("PUT", f"policies/{VM}", "rules", RULES + FILLERS, RULES),
            "a fleet policy": call_alternately("PUT", "fleet-policies", "policies", ["other"], []),
            "a second address": call_alternately("PATCH", f"vms/{VM}", "addresses", [ADDRESS, "10.0.0.2"], [ADDRESS]),
            "nothing, again": lambda _: None,
        }
        lost_counts = []
        for name, action in actions.items():
            start_time, before, durations = time.monotonic(), read_counts(), list[float]()
            for index in range(arguments.repeats):
                call_time = time.monotonic()
                action(index)
                durations.append(time.monotonic() - call_time)
                time.sleep(0.15)
            sent, delivered, hit, lost = (later - earlier for later, earlier in zip(read_counts(), before, strict=True))
            rate = sent / (time.monotonic() - start_time)
            print(f"{name}: {rate:.0f} frames/s, {sent} sent, {delivered} delivered, {hit} hits, {lost} receive errors")
            print(f"  the median call took {statistics.median(durations) * 1000:.1f} ms")
            lost_counts.append(lost)
        check_condition(not any(lost_counts), "the port has lost permitted frames")


if __name__ == "__main__":
    main()
