#!/usr/bin/env python3
"""Times tokens, cordons and certificates on a store of 600,000 VMs, and rule changes while they run.

Only 20 VMs are placed on each host. First run `cargo build --release --example send_renewals`.
"""

import argparse
import itertools
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from testbed.cluster import add_binary_option, create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster

VMS_PER_HOST = 20
BULK_VM_COUNT = 10_000
THREAD_COUNT = 16
CHANGE_INTERVAL_S = 0.005


def load_store(cluster: DevCluster, url: str, vm_count: int, token_count: int) -> None:
    api, hosts = ApiConnection(cluster, url, cluster.token), list(cluster.probe_addresses)
    for policy in ("web", "changing"):
        api.call("PUT", f"/v1/policies/{policy}", {"rules": []})
    for start in range(0, vm_count, BULK_VM_COUNT):
        vms = [
            {"id": f"vm-{index}", "tenant": f"tenant-{index % token_count}"}
            | {"policies": ["web" if index else "changing"]}
            | ({"host": hosts[index // VMS_PER_HOST]} if index < len(hosts) * VMS_PER_HOST else {})
            for index in range(start, min(vm_count, start + BULK_VM_COUNT))
        ]
        api.call("POST", "/v1/bulk", {"vms": vms})

    def create_tokens(first_index: int) -> None:
        connection = ApiConnection(cluster, url, cluster.token)
        for index in range(first_index, token_count, THREAD_COUNT):
            connection.create_tenant_token(f"tenant-{index}")

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(create_tokens, range(THREAD_COUNT)))


def time_action(cluster: DevCluster, url: str, name: str, action: Callable[[int], object], repeat_count: int) -> None:
    """Prints the action's times, and those of one-rule changes that run meanwhile."""
    is_finished = threading.Event()

    def change_rules() -> list[float]:
        api, latencies_ms = ApiConnection(cluster, url, cluster.token), list[float]()
        for port in itertools.cycle(("1", "2")):
            start = time.perf_counter()
            rules = [create_rule("rule", "ingress", "tcp", destination_ports=port)]
            api.call("PUT", "/v1/policies/changing", {"rules": rules})
            latencies_ms.append((time.perf_counter() - start) * 1000)
            if is_finished.wait(CHANGE_INTERVAL_S):
                break
        return sorted(latencies_ms)

    times_ms = []
    with ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_rules)
        try:
            for index in range(repeat_count):
                start = time.perf_counter()
                action(index)
                times_ms.append((time.perf_counter() - start) * 1000)
        finally:
            is_finished.set()
    latencies_ms = changes.result()
    print(
        f"{name:44} median {statistics.median(times_ms):9.1f} max {max(times_ms):9.1f} ms;"
        f" {len(latencies_ms):5} changes: p50 {statistics.median(latencies_ms):5.1f}"
        f" p99 {latencies_ms[len(latencies_ms) * 99 // 100]:6.1f} ms",
        flush=True,
    )


def time_operations(cluster: DevCluster, url: str, binary: Path, node_count: int) -> None:
    measure = partial(time_action, cluster, url)

    def run_command(command: str, index: int = 0) -> str:
        arguments: list[str | Path] = [binary, *command.format(index=index).split(), "--dir", cluster.directory]
        return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout.strip()

    leader = ApiConnection(cluster, url, cluster.token).call("GET", "/v1/cluster")
    address = next(member["peer_address"] for member in leader["members"] if member["id"] == leader["leader"])
    storm = [binary.parent / "examples/send_renewals", Path(cluster.ca_file).parent, address, str(node_count)]
    measure("idle", lambda _: time.sleep(10), 1)
    measure(f"{node_count} renewals at once", lambda _: subprocess.run(storm, check=True), 1)
    measure("idle", lambda _: time.sleep(10), 1)
    api = ApiConnection(cluster, url, cluster.token)
    for request in (
        "PUT /v1/hosts/host-1/cordon",
        "DELETE /v1/hosts/host-1/cordon",
        "GET /v1/tokens",
        "GET /v1/certificates",
        "GET /v1/certificates?overdue=true",
        "GET /v1/cluster",
    ):
        method, path = request.split()
        measure(request, lambda _, method=method, path=path: api.call(method, path), 20)  # type: ignore[misc]
    measure("GET /metrics", lambda _: api.send("GET", "/metrics"), 20)
    measure("POST /v1/tokens", lambda index: api.create_tenant_token(f"new-{index}"), 20)
    measure("DELETE /v1/tokens/{id}", lambda index: api.call("DELETE", f"/v1/tokens/new-{index}"), 20)
    orchestrator = run_command("token create scheduler --role orchestrator")
    reader = run_command("token create dashboard --role read-only")
    for command in (
        "token create expiring-{index} --role read-only --expires-in 1h",
        "token list",
        "token revoke expiring-{index}",
        f"vm create new-{{index}} --tenant acme --policies web --host host-0 --token {orchestrator}",
        f"vm list --token {reader}",
        "host cordon host-1",
        "host uncordon host-1",
        "host evacuate host-1{index} --firewall-only",
        "cluster certificates --all",
        "cluster status",
    ):
        measure(command.split(" --token")[0][:44], partial(run_command, command), 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--vms", type=int, default=600_000)
    parser.add_argument("--tokens", type=int, default=20_000)
    parser.add_argument("--renewals", type=int, default=30_000)
    arguments = parser.parse_args()
    with start_dev_cluster(arguments.binary, "--hosts=20", is_quiet=True) as cluster:
        url = cluster.find_leader_url()
        load_store(cluster, url, arguments.vms, arguments.tokens)
        time_operations(cluster, url, arguments.binary, arguments.renewals)


if __name__ == "__main__":
    main()
