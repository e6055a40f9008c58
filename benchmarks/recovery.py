#!/usr/bin/env python3
"""Times the restart of every relay or every store node. It runs as root in a new network namespace.

The `measure_state` example of `epochwall-store` writes the backup, with `--snapshot-file`.
"""

import argparse
import http.client
import json
import os
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

STORES = [f"store-{index}" for index in range(3)]
NETWORKS = {"store": "127.1", "relay": "127.2", "host": "127.3"}
WRITER_COUNT = 16
TIMEOUT_S = 300


def get_address(node: str) -> str:
    kind, index = node.split("-")
    return f"{NETWORKS[kind]}.{int(index) // 250}.{int(index) % 250 + 1}"


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, capture_output=True)


def wait_for_all(nodes: list[str], is_done: Callable[[str], bool], start: float) -> list[float]:
    """Returns the ascending times since `start` at which the nodes were done."""
    times_s: list[float] = []
    while nodes:
        if time.monotonic() > start + TIMEOUT_S:
            raise TimeoutError(f"{nodes} are not ready after {TIMEOUT_S} s")
        time.sleep(0.05)
        waiting_nodes = [node for node in nodes if not is_done(node)]
        times_s += [time.monotonic() - start] * (len(nodes) - len(waiting_nodes))
        nodes = waiting_nodes
    return times_s


def is_ready(node: str) -> bool:
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{get_address(node)}:9000/readyz", timeout=1
        ).close()
    except OSError:
        return False
    return True


def send_patches(writer_index: int, count: int) -> bool:
    """Adds and removes a rule in turn. Returns whether every patch was committed."""
    context = ssl.create_default_context(cafile="authority/ca.pem")
    connection = http.client.HTTPSConnection(get_address(STORES[0]), 7443, context=context)
    headers = {"Authorization": f"Bearer {Path('token').read_text().strip()}"}
    try:
        for index in range(count):
            rule = {"id": f"rule-{writer_index}-{index // 2}", "priority": 1, "direction": "ingress", "action": "deny"}
            patch = {"remove": [rule["id"]]} if index % 2 else {"add": [rule]}
            path = f"/v1/policies/tenant-{1 + writer_index % 8}.p{index // 2 % 5}?wait=false"
            key = {"Idempotency-Key": f"{writer_index}-{index}"}
            connection.request("PATCH", path, json.dumps(patch), headers | key)
            response = connection.getresponse()
            response.read()
            if response.status >= 300:
                return False
    except (OSError, http.client.HTTPException):
        return False
    return True


def wait_for_write(start: float) -> float:
    """Returns the time since `start` at which a patch was committed."""
    return wait_for_all(STORES[:1], lambda _: send_patches(time.monotonic_ns(), 1), start)[0]


class Cluster:
    def __init__(self, binary: Path, backup: Path, relays: list[str], hosts: list[str]) -> None:
        self.binary = binary
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        run_command(f"{binary} certificate create-authority --authority-directory authority")
        issue = f"{binary} certificate issue --authority-directory authority --output-directory nodes --role"
        for store in STORES:
            run_command(f"{issue} store --name {get_address(store)} {store}")
        for role, nodes in [("relay", relays), ("agent", hosts)]:
            if nodes:
                run_command(f"{issue} {role} {' '.join(nodes)}")
        voters = " ".join(f"--voter {store}={get_address(store)}:7400" for store in STORES)
        files = f"--data-directory {STORES[0]} --token-file token --from-backup {backup} --confirm-stopped"
        files += " --resume-with-old-rules"
        output = subprocess.check_output(f"{binary} store init --id {STORES[0]} {files} {voters}".split(), text=True)
        self.history = int(output.removeprefix("Created history ").split()[0])

    def attest_absent_hosts(self) -> None:
        connection = f"--api https://{get_address(STORES[0])}:7443 --ca-file authority/ca.pem --token-file token"
        run_command(f"{self.binary} cluster fence-witnesses {self.history} --confirm-stopped {connection}")

    def start_nodes(self, nodes: list[str]) -> float:
        """Returns the time at which the first node started."""
        start = time.monotonic()
        stores = ",".join(f"{get_address(store)}:7400" for store in STORES)
        for node in nodes:
            address = get_address(node)
            role_arguments = {
                "store": f"store --stores {stores} --data-directory {node} --runtime-directory {node}.runtime "
                f"--api-listen {address}:7443",
                "relay": f"relay --stores {stores} --threads 2",
                "host": f"agent --relays {stores} --data-directory {node}",
            }[node.split("-")[0]]
            command = (
                f"{self.binary} {role_arguments} --listen {address}:7400 --source-address {address} "
                f"--metrics-listen {address}:9000 --ca-file authority/ca.pem "
                f"--certificate-file nodes/{node}.pem --key-file nodes/{node}.key"
            )
            with open(f"{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(command.split(), stderr=log)
        return start

    def kill_nodes(self, nodes: list[str]) -> None:
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def read_cpu_seconds(self, node: str) -> float:
        fields = Path(f"/proc/{self.processes[node].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def limit_bandwidth(nodes: list[str], link_mbit_s: int) -> None:
    """Limits what each node sends."""
    run_command("tc qdisc add dev lo root handle 1: htb")
    for index, node in enumerate(nodes, start=1):
        run_command(f"tc class add dev lo parent 1: classid 1:{index} htb rate {link_mbit_s}mbit burst 256k")
        run_command(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {get_address(node)} flowid 1:{index}")


def measure_restarts(cluster: Cluster, options: argparse.Namespace, relays: list[str], hosts: list[str]) -> None:
    wait_for_all(STORES, is_ready, cluster.start_nodes(STORES))
    # A restore suspends writes until the backup's absent hosts are attested, and their leases have ended.
    cluster.attest_absent_hosts()
    wait_for_write(time.monotonic())
    with ProcessPoolExecutor(WRITER_COUNT) as pool:
        if not all(pool.map(send_patches, range(WRITER_COUNT), [options.patches // WRITER_COUNT] * WRITER_COUNT)):
            raise RuntimeError("a patch was not committed")
    wait_for_all(relays + hosts, is_ready, cluster.start_nodes(relays + hosts))
    if options.link_mbit_s:
        limit_bandwidth(STORES + relays, options.link_mbit_s)
    nodes = relays or STORES
    for _ in range(options.repeats):
        for cluster.binary in options.binary:
            time.sleep(2)
            cluster.kill_nodes(nodes)
            start = cluster.start_nodes(nodes)
            if relays:
                times_s = wait_for_all(relays, is_ready, start)
                result = (
                    f"first {times_s[0]:.1f} s, median {times_s[len(times_s) // 2]:.1f} s, last {times_s[-1]:.1f} s"
                )
            else:
                result = f"first write after {wait_for_write(start):.1f} s"
            cpu_s = sum(map(cluster.read_cpu_seconds, nodes)) / len(nodes)
            print(f"{cluster.binary.name}: {result}; {cpu_s:.2f} CPU-seconds per node", flush=True)


def main() -> None:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=resolve_path, action="append", required=True, help="repeat to alternate")
    parser.add_argument("--backup", type=resolve_path, required=True)
    parser.add_argument("--relays", type=int, default=0, help="restart this many relays, or with 0 the store nodes")
    parser.add_argument("--agents", type=int, default=0, help="number of agents, which first connect to store nodes")
    parser.add_argument("--patches", type=int, default=0, help="number of entries to add to the log first")
    parser.add_argument("--link-mbit-s", type=int, help="limit on what each store node and relay sends")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    run_command("ip link set lo up")
    relays = [f"relay-{index}" for index in range(options.relays)]
    hosts = [f"host-{index}" for index in range(options.agents)]
    with tempfile.TemporaryDirectory(prefix="epochwall-recovery-") as directory:
        os.chdir(directory)
        cluster = Cluster(options.binary[0], options.backup, relays, hosts)
        try:
            measure_restarts(cluster, options, relays, hosts)
        finally:
            cluster.kill_nodes(list(cluster.processes))


if __name__ == "__main__":
    main()
