#!/usr/bin/env python3
"""Measures packets/s and TCP throughput through an agent's ports, nftables and an unfiltered bridge. Needs root.

With steering, each filter gets one core for everything from the uplink's receive queue to the VM's interface: receive
packet steering moves the kernel's share there, and the agent is pinned there. Without it, the kernel's share runs on
the sender's core. A packet rate is the highest delivered rate over a rising series of offered rates.
"""

import argparse
import json
import os
import socket
import statistics
import time
from collections import defaultdict
from pathlib import Path

from testbed.classbench import convert_to_box, format_indexed_rule_set, generate_frames, load_rules
from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.filters import (
    VM_ADDRESSES,
    FilteredLink,
    create_agent_link,
    create_bridge_link,
    declare_every_ipv4_address,
    translate_rules,
)
from testbed.generator import FrameGenerator
from testbed.namespaces import Namespace, check_condition, open_testbed, wait_until

NEW_FLOW_COUNT = 1_000_000
STEP_DURATION_S, RATE_FACTOR, FIRST_RATE = 0.5, 1.15, 1000
# Below this rate, a step without loss is followed by a larger one.
COARSE_STEP_LIMIT = 60_000
IPERF_RULE = create_rule("iperf", "ingress", "tcp", destination_ports="5201", priority=2**32 - 1)


def steer_packets(namespace: Namespace, interface: str, core: int | None) -> None:
    mask = "0" if core is None else f"{1 << core % 32:x}" + ",00000000" * (core // 32)
    namespace.run_command("sh", "-c", f"echo {mask} > /sys/class/net/{interface}/queues/rx-0/rps_cpus")


def discard_on_arrival(vm: Namespace) -> None:
    """The interface still counts the frames. Dropping them at once costs less than passing them to another core."""
    steer_packets(vm, "eth0", None)
    vm.run_command("tc", "qdisc", "add", "dev", "eth0", "clsact")
    vm.run_command("tc", "filter", "add", "dev", "eth0", "ingress", "bpf", "direct-action", "bytecode", "1,6 0 0 2")


def count_delivered(link: FilteredLink) -> int:
    return int(link.vm.run_command("cat", "/sys/class/net/eth0/statistics/rx_packets"))


def measure_packet_rate(link: FilteredLink, generator: FrameGenerator) -> float:
    best_rate, offered_rate = 0.0, float(FIRST_RATE)
    with link.client.create_socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("eth0", 0))
        while True:
            initial_count = count_delivered(link)
            sent_count = generator.send_frames(sender, offered_rate, STEP_DURATION_S)
            time.sleep(0.05)
            best_rate = max(best_rate, (count_delivered(link) - initial_count) / STEP_DURATION_S)
            if best_rate < offered_rate / RATE_FACTOR**3:
                check_condition(best_rate > FIRST_RATE / 2, f"only {best_rate} packets/s were delivered")
                return best_rate
            is_far_from_limit = offered_rate < COARSE_STEP_LIMIT and best_rate * STEP_DURATION_S >= 0.999 * sent_count
            offered_rate *= RATE_FACTOR ** (4 if is_far_from_limit else 1)


def measure_throughput(link: FilteredLink, client_core: int, server_core: int) -> float:
    output = link.client.run_command("iperf3", "-Jt3", f"-A{client_core},{server_core}", "-c", VM_ADDRESSES[4])
    return float(json.loads(output)["end"]["sum_received"]["bits_per_second"]) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--rules", type=Path, required=True, help="a ClassBench filter file")
    parser.add_argument("--rule-count", type=int, default=20_000)
    parser.add_argument("--cores", type=int, nargs=3, default=[0, 1, 2], metavar=("SENDER", "FILTER", "RECEIVER"))
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    sender_core, filter_core, receiver_core = arguments.cores
    with open_testbed() as testbed:
        rules = load_rules(arguments.binary, arguments.rules, arguments.rule_count, testbed.directory)
        frames = generate_frames([convert_to_box(rule) for rule in rules], NEW_FLOW_COUNT)
        rules.append(IPERF_RULE)
        indexed_rule_set = format_indexed_rule_set([convert_to_box(rule) for rule in rules])
        cluster = Cluster(testbed, arguments.binary)
        links = {
            "epochwall": create_agent_link(cluster, rules, "taskset", "-c", filter_core)[0],
            "nftables, rule list": create_bridge_link(testbed, "list", translate_rules(rules)),
            "nftables, interval sets": create_bridge_link(testbed, "sets", indexed_rule_set),
            "unfiltered bridge": create_bridge_link(testbed, "bridge"),
        }
        declare_every_ipv4_address(cluster)
        for link in links.values():
            steer_packets(link.host, "uplink", filter_core)
            steer_packets(link.host, "tap0", filter_core)
            steer_packets(link.vm, "eth0", receiver_core)
            steer_packets(link.client, "eth0", sender_core)
            link.vm.start_process("iperf", "iperf3", "--server")
        wait_until(lambda: all(link.vm.run_command("ss", "-Hlnt") for link in links.values()), "iperf3 listens")
        generator = FrameGenerator(frames)
        os.sched_setaffinity(0, {sender_core})
        results = defaultdict[tuple[str, str], list[float]](list)
        for _ in range(arguments.repeats):
            for name, link in links.items():
                results["TCP, Gbit/s", name].append(measure_throughput(link, sender_core, receiver_core))
        for link in links.values():
            discard_on_arrival(link.vm)
        for figure, core in (("with steering", filter_core), ("without steering", None)) * arguments.repeats:
            for name, link in links.items():
                steer_packets(link.host, "uplink", core)
                results[f"1000 new flows/s, {figure}", name].append(measure_packet_rate(link, generator) / 1000)
        print(f"nftables needs {indexed_rule_set.count('flags interval')} interval sets")
        for (figure, name), values in results.items():
            print(f"{figure:36}{name:26}{statistics.median(values):8.1f}  ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    main()
