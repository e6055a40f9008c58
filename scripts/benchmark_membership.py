#!/usr/bin/env python3
"""Measures the CPU time and bytes of one change to an address set or a group, at several sizes.

All sizes share one cluster and alternate. Each is named by a rule of one VM on every host. Needs `ss`, from iproute2.
"""

import argparse
import random
import re
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from ipaddress import IPv4Address
from itertools import islice

from testbed.cluster import add_binary_option, create_rule
from testbed.dev_cluster import ApiConnection, start_dev_cluster

ADDRESSES_PER_MEMBER = 20
BULK_VM_COUNT = 2_000
# Makes two changes: adds the address, and removes it.
Change = Callable[[str], None]


def change_rule(api: ApiConnection, address: str) -> None:
    api.call("PATCH", "/v1/policies/rule", {"add": [create_rule("new", "ingress", "tcp") | {"source": address}]})
    api.call("PATCH", "/v1/policies/rule", {"remove": ["new"]})


def change_set(api: ApiConnection, name: str, address: str) -> None:
    for operation in ("add", "remove"):
        api.call("PATCH", f"/v1/address-sets/{name}", {operation: [address]})


def change_group(api: ApiConnection, name: str, address: str) -> None:
    api.call("PUT", "/v1/vms/new", {"tenant": "acme", "policies": [name], "addresses": [address]})
    api.call("DELETE", "/v1/vms/new")


def attach_rule(api: ApiConnection, hosts: list[str], name: str, fields: dict[str, str]) -> None:
    policy = {"id": name, "rules": [create_rule("peers", "ingress", "tcp") | fields]}
    vms = [{"id": f"{name}-{host}", "tenant": "acme", "policies": [name], "host": host} for host in hosts]
    api.call("POST", "/v1/bulk", {"policies": [policy], "vms": vms})


def create_set_and_group(api: ApiConnection, hosts: list[str], name: str, addresses: list[str]) -> None:
    api.call("PUT", f"/v1/address-sets/{name}", {"addresses": addresses})
    api.call("PUT", f"/v1/policies/{name}", {"rules": []})
    members = [
        {"id": f"{name}-{start}", "tenant": "acme", "policies": [name]}
        | {"addresses": addresses[start : start + ADDRESSES_PER_MEMBER]}
        for start in range(0, len(addresses), ADDRESSES_PER_MEMBER)
    ]
    for start in range(0, len(members), BULK_VM_COUNT):
        api.call("POST", "/v1/bulk", {"vms": members[start : start + BULK_VM_COUNT]})
    for kind in ("set", "group"):
        attach_rule(api, hosts, f"{kind}-{name}", {f"source_{kind}": name})
        print(f"First reference to a {kind} of {len(addresses):,} addresses: {api.server_timing}")


def read_mean_cpu_time_us(pids: list[int]) -> float:
    # The clock id that clock_getcpuclockid(3) returns on Linux.
    return statistics.fmean(time.clock_gettime_ns(~pid << 3 | 2) / 1000 for pid in pids)


def read_mean_received_bytes(pids: list[int]) -> float:
    output = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"], text=True)
    sockets = re.findall(r"pid=(\d+),.* bytes_received:(\d+)", output)
    return sum(int(byte_count) for pid, byte_count in sockets if int(pid) in pids) / len(pids)


def measure_changes(change: Change, addresses: Iterator[str], stores: list[int], agents: list[int]) -> list[float]:
    """Returns the CPU time of a store and of an agent, and the bytes that each receives, per change."""
    start_bytes = [read_mean_received_bytes(pids) for pids in (stores, agents)]
    start_times = [read_mean_cpu_time_us(pids) for pids in (stores, agents)]
    change_count = 0
    for address in addresses:
        change(address)
        change_count += 2
    totals = [read(pids) for read in (read_mean_cpu_time_us, read_mean_received_bytes) for pids in (stores, agents)]
    return [(end - start) / change_count for start, end in zip(start_times + start_bytes, totals, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--sizes", type=int, nargs="+", default=[1_000, 1_000_000], help="numbers of addresses")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--pairs", type=int, default=500, help="additions with a removal, per round and size")
    arguments = parser.parse_args()
    address_count = sum(arguments.sizes) + arguments.rounds * arguments.pairs * (1 + 2 * len(arguments.sizes))
    numbers = random.Random(1).sample(range(10 << 24, 11 << 24), address_count)
    addresses = (f"{IPv4Address(number)}/32" for number in numbers)
    samples = defaultdict(list)
    with start_dev_cluster(arguments.binary, "--hosts", "4", is_quiet=True) as cluster:
        api, hosts = ApiConnection(cluster, cluster.find_leader_url(), cluster.token), list(cluster.probe_addresses)
        stores, agents = ([node["pid"] for node in cluster.read_nodes(role)] for role in ("store", "agent"))
        attach_rule(api, hosts, "rule", {})
        changes: dict[str, Change] = {"One rule": partial(change_rule, api)}
        for size in arguments.sizes:
            name = f"members-{size}"
            # One member fewer, so that an addition stays within the limits.
            create_set_and_group(api, hosts, name, list(islice(addresses, size - ADDRESSES_PER_MEMBER)))
            changes[f"Set of {size:,}"] = partial(change_set, api, name)
            changes[f"Group of {size:,}"] = partial(change_group, api, name)
        for _ in range(arguments.rounds):
            for label, change in changes.items():
                samples[label].append(measure_changes(change, islice(addresses, arguments.pairs), stores, agents))
    print("\n| Change: median (range) | Store, µs | Agent, µs | To a store, B | To an agent, B |\n" + "|---" * 5 + "|")
    for label, rows in samples.items():
        columns = zip(*rows, strict=True)
        cells = (f"{statistics.median(values):.0f} ({min(values):.0f}-{max(values):.0f})" for values in columns)
        print(f"| {label} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
