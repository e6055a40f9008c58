#!/usr/bin/env python3
"""Measures large edits of a policy and of an address set that every host has: their time, bytes and CPU time.

Each binary gets a cluster of its own in each round. Needs `ss`, from iproute2.
"""

import argparse
import json
import random
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from ipaddress import IPv4Address
from pathlib import Path

from benchmark_membership import attach_rule, read_mean_cpu_time_us, read_mean_received_bytes
from fleet.common import Record, connect_to_leader, generate_rules
from testbed.dev_cluster import start_dev_cluster

RULE_COUNT = 20_000
ADDRESS_COUNT, REFRESHED_ADDRESS_COUNT = 175_000, 12_500
PAUSE_S = 0.5
ROLES = ("agent", "relay", "store")
# A label, a method, a path and a body.
Write = tuple[str, str, str, Record]


def list_writes(rules: list[Record], addresses: list[str], repeat_count: int) -> Iterator[Write]:
    """`rules` and `addresses` start with the initial ones. A replaced rule gets a new id."""
    generator = random.Random(1)
    current_rules, members = rules[:RULE_COUNT], addresses[:ADDRESS_COUNT]
    for index in range(repeat_count):
        for label, count in [("Replace 10% of the rules", RULE_COUNT // 10), ("Replace all rules", RULE_COUNT)]:
            for position in generator.sample(range(RULE_COUNT), count):
                fields = {"id": f"rule-{position}-{index}{count % 7}", "priority": generator.randrange(60_000)}
                current_rules[position] = generator.choice(rules) | fields
            yield label, "PUT", "/v1/policies/large", {"rules": current_rules}
        start = ADDRESS_COUNT + index * REFRESHED_ADDRESS_COUNT
        removed, added = members[:REFRESHED_ADDRESS_COUNT], addresses[start : start + REFRESHED_ADDRESS_COUNT]
        members = members[REFRESHED_ADDRESS_COUNT:] + added
        yield "Refresh the set", "PATCH", "/v1/address-sets/blocked", {"remove": removed, "add": added}


def measure_writes(
    binary: Path, rules: list[Record], arguments: argparse.Namespace
) -> Iterator[tuple[str, list[float]]]:
    """Yields each write's label, with its duration, the bytes that an agent receives, and the CPU time of each role."""
    address_count = ADDRESS_COUNT + arguments.repeats * REFRESHED_ADDRESS_COUNT
    addresses = [
        f"{IPv4Address(bits)}/32" for bits in random.Random(1).sample(range(1 << 24, 224 << 24), address_count)
    ]
    options = ["--hosts", str(arguments.hosts), "--relays", str(max(2, arguments.hosts // 1000))]
    with start_dev_cluster(binary, *options, is_quiet=True) as cluster:
        api, hosts = connect_to_leader(cluster), list(cluster.probe_addresses)
        pids = {role: [node["pid"] for node in cluster.read_nodes(role)] for role in ROLES}
        api.call("PUT", "/v1/address-sets/blocked", {"addresses": []})
        attach_rule(api, hosts, "blocker", {"source_set": "blocked"})
        attach_rule(api, hosts, "large", {})
        api.call("PUT", "/v1/address-sets/blocked", {"addresses": addresses[:ADDRESS_COUNT]})
        api.call("PUT", "/v1/policies/large", {"rules": rules[:RULE_COUNT]})
        for label, method, path, body in list_writes(rules, addresses, arguments.repeats):
            encoded = json.dumps(body).encode()
            time.sleep(PAUSE_S)
            start_bytes = read_mean_received_bytes(pids["agent"])
            start_times_us = [read_mean_cpu_time_us(pids[role]) for role in ROLES]
            start_time = time.monotonic()
            api.call(method, path, encoded)
            duration_ms = (time.monotonic() - start_time) * 1000
            times_us = [read_mean_cpu_time_us(pids[role]) for role in ROLES]
            times_ms = [(end - start) / 1000 for start, end in zip(start_times_us, times_us, strict=True)]
            yield label, [duration_ms, (read_mean_received_bytes(pids["agent"]) - start_bytes) / 1000, *times_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+")
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3, help="writes of each kind in a round")
    arguments = parser.parse_args()
    binaries = [binary.resolve() for binary in arguments.binaries]
    with tempfile.TemporaryDirectory(prefix="epochwall-") as directory:
        rules = generate_rules(binaries[0], Path(directory, "workload"), 4 * RULE_COUNT)
    samples = defaultdict(list)
    for binary in binaries * arguments.rounds:
        for label, row in measure_writes(binary, rules, arguments):
            samples[label, str(binary)].append(row)
    print(
        "| Write: median (range) | Binary | ms | To an agent, KB | CPU ms: agent | Relay | Store |\n" + "|---" * 7 + "|"
    )
    for key, rows in sorted(samples.items()):
        columns = zip(*rows, strict=True)
        cells = (f"{statistics.median(values):.4g} ({min(values):.4g}-{max(values):.4g})" for values in columns)
        print(f"| {' | '.join([*key, *cells])} |")


if __name__ == "__main__":
    main()
