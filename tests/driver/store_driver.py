"""Helpers for tests of the replicated store, on top of fault_driver.py."""

import http.client
import os
import re
import subprocess
import sys
import traceback
from pathlib import Path

from fault_driver import CLIENT_PORT, DRIVER_ADDRESS, Cluster, build_rule, enter_namespaces, get_address, wait_until


class StoreCluster(Cluster):
    """`pool_size` store nodes have certificates. `store_lists` maps a node to its `--stores`, by default the first voters."""

    def __init__(self, store_count=3, pool_size=None, relay_count=0, host_count=0, store_lists=None, **options):
        super().__init__(store_count=store_count, relay_count=relay_count, host_count=host_count, **options)
        self.store_pool = [f"store-{index}" for index in range(pool_size or store_count)]
        self.store_lists = store_lists or {}
        self.first_voters = list(self.stores)

    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("store"):
            listed = self.store_lists.get(node, self.first_voters)
            command[command.index("--stores") + 1] = ",".join(f"{get_address(other)}:7400" for other in listed)
        return command

    def wait_until_ready(self, timeout=40):
        def is_ready():
            return all(map(self.is_ready, self.stores)) and self.get_status().get("live_host_count") == len(self.hosts)

        if wait_until(is_ready, timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s")

    def fetch_bytes(self, store, path, timeout=2):
        """Returns (status, body). Status 0 means that no response arrived."""
        connection = http.client.HTTPSConnection(
            get_address(store),
            CLIENT_PORT,
            context=self.tls_context,
            timeout=timeout,
            source_address=(DRIVER_ADDRESS, 0),
        )
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def is_ready(self, store):
        return self.fetch_bytes(store, "/readyz")[0] == 200

    def get_raft_metrics(self, store):
        text = self.fetch_bytes(store, "/metrics")[1].decode()
        return {name: int(float(value)) for name, value in re.findall(r"^epochwall_raft_(\w+) (\S+)$", text, re.M)}

    def find_leader(self, timeout=20):
        leaders = []

        def has_leader():
            leaders.append(self.get_status().get("leader"))
            return leaders[-1]

        if wait_until(has_leader, timeout) is None:
            raise RuntimeError(f"no leader within {timeout} s")
        return leaders[-1]

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text(errors="replace")

    def delay_log_syncs(self, store, delay_ms):
        """Delays each `fdatasync` of the log's writer thread with strace. Terminating the returned process ends that."""
        tasks = Path(f"/proc/{self.processes[store].pid}/task")

        def find_writer():
            try:
                return [task.name for task in tasks.iterdir() if (task / "comm").read_text().strip() == "raft-log"]
            except OSError:
                return []

        thread_ids = []
        if wait_until(lambda: thread_ids.extend(find_writer()) or thread_ids, 10, 0.001) is None:
            raise RuntimeError(f"{store} has no thread raft-log after 10 s")
        tracer = subprocess.Popen(
            [
                "strace",
                "-o",
                "/dev/null",
                "-p",
                thread_ids[0],
                "-e",
                "trace=fdatasync",
                "-e",
                f"inject=fdatasync:delay_enter={delay_ms}ms",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        if "attached" not in tracer.stderr.readline():
            raise RuntimeError(f"strace did not attach to thread {thread_ids[0]} of {store}")
        return tracer

    def reboot_nodes(self, *stores):
        self.stop_nodes(*stores)
        self.clear_runtime_directories(*stores)
        self.start_nodes(*stores)


def build_rules(rule_count, port=1000, description_bytes=0):
    description = {"description": "x" * description_bytes} if description_bytes else {}
    return [{**build_rule(f"r{index}", port, priority=index), **description} for index in range(rule_count)]


def run_case(check_case):
    """Calls `check_case(is_control)`, which returns (is_violated, message), and exits with 0, 1 or 2."""
    enter_namespaces()
    try:
        is_violated, message = check_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + message)
    sys.exit(int(is_violated))
