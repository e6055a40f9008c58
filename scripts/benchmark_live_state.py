#!/usr/bin/env python3
"""Times lists of connections, rule hits, previews and `vm reach`, through the API and the CLI.

The agents' synthetic streams fill the tables, so the binary needs the feature `test-tools`.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from functools import partial

from benchmark_operations import Benchmark, create_rule, format_latencies, wait_until
from testbed.cluster import add_binary_option
from testbed.dev_cluster import start_dev_cluster
from testbed.namespaces import check_condition

ALLOW_RULES = [{"id": name, "priority": 200, "direction": name, "action": "allow"} for name in ("ingress", "egress")]
REPEAT_COUNT = 20
BULK_VM_COUNT = 10_000


def load_vms(benchmark: Benchmark, options: argparse.Namespace) -> None:
    connection = benchmark.connect()
    vms: list[dict[str, object]]
    rules = ALLOW_RULES + [{**create_rule(1 + index % 1000), "id": f"r{index}"} for index in range(options.rules)]
    connection.call("PUT", "/v1/policies/t0.web", {"rules": []})
    connection.call("PUT", "/v1/policies/t1.web", {"rules": rules})
    for first in range(0, options.unplaced_vms, BULK_VM_COUNT):
        indexes = range(first, first + BULK_VM_COUNT)
        vms = [{"id": f"idle-{index}", "tenant": f"u{index // 100}", "policies": []} for index in indexes]
        connection.call("POST", "/v1/bulk", {"vms": vms})
    # Its changes show what the queries cost the same host.
    vms = [{"id": "other", "tenant": "t0", "policies": ["t0.web"], "host": "host-0"}]
    for index in range(options.vms):
        identity = {"host": benchmark.get_host(index), "source_check": False}
        vms.append({"id": f"vm-{index}", "tenant": "t1", "policies": ["t1.web"], **identity})
    connection.call("POST", "/v1/bulk", {"vms": vms})
    path = f"/v1/vms/vm-{options.vms - 1}/drops"
    wait_until("the tables are full", lambda: connection.call("GET", path)["connections"] >= 0.97 * options.flows)
    print(connection.call("GET", path)["connections"], "connections in each table")


def measure_call(benchmark: Benchmark, name: str, call: Callable[[], object]) -> None:
    seconds = []
    with benchmark.measure_step(name):
        for _ in range(REPEAT_COUNT):
            start = time.monotonic()
            call()
            seconds.append(time.monotonic() - start)
    print("  each:", format_latencies(seconds))


def measure_queries(benchmark: Benchmark) -> None:
    connection = benchmark.connect()
    addresses = {"source_address": "10.0.0.5", "destination_address": "10.0.0.6"}
    reach_query = "&".join(f"{name}={value}" for name, value in addresses.items())
    reach_flags = [f"--{name.replace('_', '-')}={value}" for name, value in addresses.items()]

    def send_request(method: str, path: str, body: bytes | None = None) -> None:
        """Parsing a large answer would stop the other thread between the header and the body of a change."""
        status, content = connection.send(method, path, body)
        check_condition(status == 200 and b'"is_complete":false' not in content, f"{path}: {content[:500]!r}")

    patch = json.dumps({"remove": ["ingress", "egress"]}).encode()
    measure_call(benchmark, "no query", partial(time.sleep, 0.2))
    for path in [
        "connections",
        "connections?limit=10000",
        "rule-hits",
        f"reach?destination_vm=other&port=1&{reach_query}",
    ]:
        measure_call(benchmark, f"GET {path:.24}", partial(send_request, "GET", f"/v1/vms/vm-0/{path}"))
    measure_call(benchmark, "POST preview", partial(send_request, "POST", "/v1/policies/t1.web/preview", patch))
    for command in ["vm connections vm-0", "vm connections vm-0 --all --json", "vm rule-hits vm-0 --all"]:
        measure_call(benchmark, command, partial(benchmark.run_command, *command.split()))
    if benchmark.vm_count > 1:
        arguments = ["vm", "reach", "vm-0", "vm-1", "--port=1", *reach_flags]
        measure_call(benchmark, "vm reach", partial(benchmark.run_command, *arguments))
    arguments = ["policy", "apply", "t1.web", "-", "--dry-run", "--connections"]
    rules = json.dumps([create_rule(1)])
    measure_call(benchmark, "policy apply of all rules", partial(benchmark.run_command, *arguments, answer=rules))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--vms", type=int, default=100, help="the placed VMs of the previewed policy")
    parser.add_argument("--hosts", type=int, default=5)
    parser.add_argument("--flows", type=int, default=1000, help="the connections of each placed VM")
    parser.add_argument("--rules", type=int, default=100)
    parser.add_argument("--unplaced-vms", type=int, default=0, help="further VMs in the store")
    options = parser.parse_args()
    os.environ["EPOCHWALL_SYNTHETIC_FLOWS"] = str(options.flows)
    os.environ["EPOCHWALL_SYNTHETIC_RATE"] = str(max(100, options.flows // 2))
    arguments = ["--stores", "1", "--relays", "1", "--hosts", str(options.hosts)]
    with start_dev_cluster(options.binary, *arguments, is_quiet=True) as cluster:
        benchmark = Benchmark(options, cluster)
        load_vms(benchmark, options)
        measure_queries(benchmark)


if __name__ == "__main__":
    main()
