#!/usr/bin/env python3
"""Times the audit trail, drop queries and reconciliation on one machine, with many VMs on few hosts.

Each line also gives the latency of another tenant's one-rule changes during that step.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from testbed.cluster import add_binary_option
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition

VMS_PER_TENANT = 100
BULK_VM_COUNT = 10_000
THREAD_COUNT = 8
CHANGE_INTERVAL_SECONDS = 0.01
WAIT_TIMEOUT_SECONDS = 300


def create_rule(port: int) -> dict[str, Any]:
    match = {"direction": "ingress", "protocol": "tcp", "destination_ports": str(port)}
    return {"id": f"port-{port}", "priority": 100, "action": "allow", **match}


def format_latencies(seconds: list[float]) -> str:
    ordered = sorted(1000 * value for value in seconds)
    median, percentile = statistics.median(ordered), ordered[len(ordered) * 99 // 100]
    return f"p50 {median:.1f}, p99 {percentile:.1f}, max {ordered[-1]:.1f} ms"


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not is_met():
        check_condition(time.monotonic() < deadline, f"timed out waiting until {description}")
        time.sleep(0.2)


class Benchmark:
    def __init__(self, options: argparse.Namespace, cluster: DevCluster) -> None:
        self.binary: Path = options.binary
        self.vm_count: int = options.vms
        self.host_count: int = options.hosts
        self.cluster = cluster
        self.bystander_token = self.connect().create_tenant_token("t0")

    def connect(self, token: str | None = None) -> ApiConnection:
        return ApiConnection(self.cluster, self.cluster.urls[0], token or self.cluster.token)

    def run_command(self, *arguments: str | Path, answer: str = "") -> str:
        command = [self.binary, *arguments, "--dir", self.cluster.directory]
        return subprocess.run(command, check=True, capture_output=True, text=True, input=answer).stdout

    def get_host(self, vm_index: int, offset: int = 0) -> str:
        return f"host-{(vm_index * self.host_count // self.vm_count + offset) % self.host_count}"

    def describe_vm(self, name: str, index: int) -> dict[str, Any]:
        tenant = f"t{index // VMS_PER_TENANT}"
        return {"id": name, "tenant": tenant, "policies": [f"{tenant}.web"], "host": self.get_host(index)}

    def run_concurrently(self, indexes: range, call: Callable[[ApiConnection, int], object]) -> list[float]:
        def run_share(thread_index: int) -> list[float]:
            connection, seconds = self.connect(), []
            for index in indexes[thread_index::THREAD_COUNT]:
                start = time.monotonic()
                call(connection, index)
                seconds.append(time.monotonic() - start)
            return seconds

        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            return [value for share in pool.map(run_share, range(THREAD_COUNT)) for value in share]

    @contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        """Takes the changes' latencies from Server-Timing, because this process's own threads delay each other."""
        is_done = threading.Event()
        seconds: list[float] = []

        def change_rules() -> None:
            connection = self.connect(self.bystander_token)
            while not seconds or not is_done.wait(CHANGE_INTERVAL_SECONDS):
                connection.call("PUT", "/v1/policies/t0.web", {"rules": [create_rule(1 + len(seconds) % 2)]})
                metrics = connection.server_timing.split("dur=")[1:]
                seconds.append(sum(float(metric.replace(",", ";").split(";")[0]) for metric in metrics) / 1000)

        with ThreadPoolExecutor(1) as pool:
            changes, start = pool.submit(change_rules), time.monotonic()
            try:
                yield
            finally:
                elapsed = time.monotonic() - start
                is_done.set()
            changes.result()
        print(f"{name}: {elapsed:.2f} s; other changes: {format_latencies(seconds)}", flush=True)

    def load_fleet(self) -> None:
        connection, tenants = self.connect(), range(self.vm_count // VMS_PER_TENANT)
        policies = [{"id": f"t{tenant}.web", "rules": [create_rule(80)]} for tenant in tenants]
        connection.call("POST", "/v1/bulk", {"policies": policies})
        for first in range(0, self.vm_count, BULK_VM_COUNT):
            indexes = range(first, min(first + BULK_VM_COUNT, self.vm_count))
            connection.call("POST", "/v1/bulk", {"vms": [self.describe_vm(f"vm-{index}", index) for index in indexes]})
        with self.measure_step("idle"):
            time.sleep(3)

    def measure_audit(self, record_count: int) -> None:
        def write_policy(connection: ApiConnection, index: int) -> None:
            path = f"/v1/policies/t{index % (self.vm_count // VMS_PER_TENANT)}.spare"
            connection.call("PUT", path, {"rules": [{**create_rule(1), "priority": index}]})

        self.run_concurrently(range(record_count), write_policy)
        with self.measure_step("audit list, all records"):
            print(self.run_command("audit", "list").count("\n"), "records")
        with self.measure_step("audit list --resource, one VM"):
            check_condition("/v1/bulk" in self.run_command("audit", "list", "--resource", "vms/vm-150"), "no record")
        with self.measure_step("1,000 pages of one tenant's records"):
            seconds = self.run_concurrently(range(1000), lambda api, _: api.call("GET", "/v1/audit?tenant=t1"))
            print("each page:", format_latencies(seconds))

    def measure_drops(self) -> None:
        with self.measure_step("vm drops"):
            self.run_command("vm", "drops", "vm-150")
        for name, indexes in [("all hosts", range(0, self.vm_count, 97)), ("the changed host", range(2000))]:
            with self.measure_step(f"{len(indexes)} drop queries on {name}"):
                seconds = self.run_concurrently(
                    indexes, lambda api, index: api.call("GET", f"/v1/vms/vm-{index}/drops")
                )
                print("each query:", format_latencies(seconds))

    def change_vms(self, count: int) -> None:
        """Moves, deletes and creates `count` VMs each."""

        def change_vm(connection: ApiConnection, index: int) -> None:
            epoch = connection.call("GET", f"/v1/vms/vm-{index}")["latest_epoch"]
            placement = {"host": self.get_host(index, offset=1), "expected_epoch": epoch}
            connection.call("POST", f"/v1/vms/vm-{index}/place", placement)
            connection.call("DELETE", f"/v1/vms/vm-{index + 1}")
            connection.call("POST", "/v1/bulk", {"vms": [self.describe_vm(f"new-{index}", index)]})

        self.run_concurrently(range(0, self.vm_count, self.vm_count // count)[:count], change_vm)

    @contextmanager
    def restore_backup(self, backup: Path) -> Iterator[None]:
        (store,) = self.cluster.read_nodes("store")
        address = self.connect().call("GET", "/v1/cluster")["members"][0]["peer_address"]
        os.kill(store["pid"], signal.SIGKILL)
        shutil.rmtree(store["data_directory"])
        arguments = ["--data-directory", store["data_directory"], "--id", store["id"], "--from-backup", backup]
        arguments += ["--confirm-stopped", "--resume-with-old-rules"]
        init = [self.binary, "store", "init", *arguments, "--voter", f"{store['id']}={address}"]
        start = time.monotonic()
        wait_until("the backup is restored", lambda: subprocess.run(init, check=False).returncode == 0)
        with subprocess.Popen(store["command"], stderr=subprocess.DEVNULL) as process:
            try:
                token_file = Path(store["data_directory"]) / "operator.token"
                self.run_command("token", "approve", "--all-suspended", "--token-file", token_file)
                wait_until("every gate is open", self.are_gates_open)
                print(f"restore, until every gate is open: {time.monotonic() - start:.1f} s")
                yield
            finally:
                process.terminate()

    def are_gates_open(self) -> bool:
        try:
            status, content = self.connect().send("GET", "/v1/hosts?state=live&limit=10000")
        except OSError:
            return False
        hosts = json.loads(content)["items"] if status == 200 else []
        return (
            sum(bool(host["applied_revision"]) and not host["closed_gate_count"] for host in hosts) == self.host_count
        )

    def measure_reconciliation(self, count: int) -> None:
        backup = self.cluster.directory / "backup"
        with self.measure_step("cluster backup"):
            print(self.run_command("cluster", "backup", backup).strip())
        self.change_vms(count)
        with self.restore_backup(backup):
            with self.measure_step("cluster reconcile --dry-run"):
                summary = self.run_command("cluster", "reconcile", "--dry-run").splitlines()[-1]
            check_condition(
                summary == f"{count} created, {count} moved, 0 changed, {count} deleted; {count} blocked", summary
            )
            with self.measure_step(f"cluster reconcile, {3 * count} VMs"):
                plan = json.loads(self.run_command("cluster", "reconcile", "--dry-run", "--json"))
                for difference in plan["differences"]:
                    difference["blocked_reason"] = None
                plan_file = self.cluster.directory / "plan.json"
                plan_file.write_text(json.dumps(plan))
                self.run_command(
                    "cluster", "reconcile", "--plan", plan_file, "--accept-lost-changes", str(plan["history_id"])
                )
            check_condition(not self.connect().call("GET", "/v1/reconciliation")["differences"], "differences remain")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--vms", type=int, default=600_000)
    parser.add_argument("--hosts", type=int, default=300)
    parser.add_argument("--records", type=int, default=100_000, help="the number of writes before the trail is read")
    parser.add_argument("--changed-vms", type=int, default=3000, help="move, delete and create this many VMs each")
    options = parser.parse_args()
    arguments = ["--stores", "1", "--relays", "1", "--hosts", str(options.hosts)]
    with start_dev_cluster(options.binary, *arguments, is_quiet=True) as cluster:
        benchmark = Benchmark(options, cluster)
        benchmark.load_fleet()
        benchmark.measure_audit(options.records)
        benchmark.measure_drops()
        benchmark.measure_reconciliation(options.changed_vms)


if __name__ == "__main__":
    main()
