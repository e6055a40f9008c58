"""Runs `epochwall bench fleet`, and controls the nodes of a development cluster."""

import json
import math
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from testbed.dev_cluster import ApiConnection, DevCluster
from testbed.frames import TCP, build_frame
from testbed.namespaces import check_condition

Record = dict[str, Any]
PROBE_FRAME = build_frame("02:00:00:00:00:02", (0xCB007109, 0x0A000005), (50_000, 443), TCP)


def run_json(
    *command: str | Path,
    on_load_start: Callable[[], None] = lambda: None,
    on_replay_start: Callable[[], None] = lambda: None,
) -> Record:
    """Returns the output of `command --json`. A benchmark that found violations exits with 1 but still has a report."""
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen([*command, "--json"], stdout=output, stderr=subprocess.PIPE, text=True) as process:
            progress = ""
            for line in process.stderr or []:
                progress += line
                if line.startswith("Loading"):
                    on_load_start()
                if "Replaying" in line:
                    on_replay_start()
        if process.returncode != 0:
            print(progress[-500:], file=sys.stderr)
        output.seek(0)
        report = output.read()
    check_condition(bool(report), f"{command} printed no report")
    return dict(json.loads(report))


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_records(path: Path, records: Iterable[Record]) -> None:
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


def generate_rules(binary: Path, directory: Path, rule_count: int) -> list[Record]:
    """Returns `rule_count` rules of the generated fleet as one policy. Writes a workload to the new `directory`."""
    command = ["bench", "fleet", "--scenario", "steady", "--duration", "0", "--write-workload"]
    subprocess.run([binary, *command, directory], check=True)
    rules = [rule for policy in read_records(directory / "policies.jsonl") for rule in policy["rules"]]
    return [{**rule, "id": f"rule-{index}"} for index, rule in enumerate(rules[:rule_count])]


def format_percentiles(values: Iterable[float]) -> str:
    """Returns p50/p99 by nearest rank."""
    ordered = sorted(values)
    return "/".join(f"{ordered[math.ceil(len(ordered) * share) - 1]:.2f}" for share in (0.5, 0.99))


def format_usage(usage: Record, field: str) -> str:
    return "/".join(f"{usage[role][field]:.3g}" for role in ("store", "relay", "witness", "agent") if role in usage)


def connect_to_leader(cluster: DevCluster) -> ApiConnection:
    return ApiConnection(cluster, cluster.find_leader_url(), cluster.token)


def create_vm(api: ApiConnection, vm: str, policy: str, host: str) -> None:
    api.call("PUT", f"/v1/vms/{vm}", {"tenant": policy.partition(".")[0], "policies": [policy]})
    api.call("POST", f"/v1/vms/{vm}/place", {"host": host, "expected_epoch": None})


def list_nodes(cluster: DevCluster, role: str) -> list[Record]:
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["role"] == role]


def kill_nodes(nodes: Iterable[Record]) -> None:
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)


def start_node(node: Record) -> None:
    """Runs the node's recorded command, and records its new pid in `node`. `dev down` stops it."""
    with Path(node["log_file"]).open("a") as log:
        node["pid"] = subprocess.Popen(node["command"], stdout=log, stderr=log).pid


def measure_wait(description: str, is_done: Callable[[], bool], timeout_s: float = 60) -> float:
    """Returns the seconds until `is_done` holds."""
    start_time = time.monotonic()
    while not is_done():
        check_condition(time.monotonic() - start_time < timeout_s, f"timed out waiting until {description}")
        time.sleep(0.002)
    return time.monotonic() - start_time


def send_probe(cluster: DevCluster, host: str, vm: str, timeout_s: float = 2) -> tuple[bool, bool] | None:
    """Returns whether the gate is open and whether it forwarded an inbound HTTPS packet, or None without an agent."""
    address, _, port = cluster.probe_addresses[host].rpartition(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.settimeout(timeout_s)
        probe.connect((address, int(port)))
        probe.send(bytes(9) + bytes([len(vm)]) + vm.encode() + PROBE_FRAME)
        try:
            reply = probe.recv(64)
        except (ConnectionRefusedError, TimeoutError):
            return None
    return any(reply[9:17]), reply[8] == 0
