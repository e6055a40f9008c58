"""Shared functions of the stress scripts. Needs `fault_driver.py` and `load_driver.py` on PYTHONPATH, and $EPOCHWALL_BINARY."""

import argparse
import collections
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import load_driver
from fault_driver import enter_namespaces, wait_until
from load_driver import ALLOWED_PORT, BASE_RULE, BINARY, VERDICT_NAMES, build_rule, build_tcp_frame, encode_json

read_clock = time.monotonic


def run_script(check_promise):
    """Calls `check_promise(is_control)`, which returns (has_bug, summary). Exits with 1 for the bug, and 2 for a harness error."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    is_control = parser.parse_args().control
    enter_namespaces()
    try:
        has_bug, summary = check_promise(is_control)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)


def require(condition, message):
    if not condition:
        raise RuntimeError(message)


class Cluster(load_driver.Cluster):
    """A cluster of `dev up` whose nodes can be signalled, restarted and measured."""

    def call_api(self, method, path, body=None, token=None, timeout=120):
        """Repeats the request after 429 and 503, and requires 200 or 202."""
        body = encode_json(body)
        for _ in range(240):
            status, reply = self.send_request(method, path, body, token, timeout)
            if status not in (429, 503):
                break
            time.sleep(0.25)
        require(status in (200, 202), f"{method} {path} returned {status}: {reply[:400]}")
        return json.loads(reply)

    def time_request(self, method, path, body=None, token=None, timeout=60):
        """Returns (status, seconds, reply). Status 0 means that no response arrived."""
        body, start_time = encode_json(body), read_clock()
        try:
            status, reply = self.send_request(method, path, body, token, timeout)
        except (OSError, http.client.HTTPException) as error:
            status, reply = 0, repr(error).encode()
        return status, round(read_clock() - start_time, 3), reply

    def list_nodes(self, role):
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def is_running(self, node_id):
        try:
            return Path(f"/proc/{self.nodes[node_id]['pid']}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
        except OSError:
            return False

    def signal_nodes(self, signal_number, *node_ids):
        for node_id in filter(self.is_running, node_ids):
            os.kill(self.nodes[node_id]["pid"], signal_number)

    def stop_nodes(self, *node_ids, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *node_ids)
        has_stopped = lambda: (
            not any(self.is_running(node_id) or self.count_threads(node_id) > 1 for node_id in node_ids)
        )
        require(wait_until(has_stopped, 60, 0.01) is not None, f"{node_ids} did not exit within 60 s")

    def count_threads(self, node_id):
        try:
            return len(os.listdir(f"/proc/{self.nodes[node_id]['pid']}/task"))
        except OSError:
            return 0

    def start_nodes(self, *node_ids, flags=()):
        for node in map(self.nodes.get, node_ids):
            with open(node["log_file"], "a") as log_file:
                command = [*node["command"], *flags]
                node["pid"] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True
                ).pid
        description = json.loads((self.directory / "cluster.json").read_text())
        for node in description["nodes"]:
            node["pid"] = self.nodes[node["id"]]["pid"] if node["id"] in node_ids else node["pid"]
        (self.directory / "cluster.json").write_text(json.dumps(description))

    def get_flag(self, node_id, flag):
        command = self.nodes[node_id]["command"]
        return command[command.index(flag) + 1]

    def read_log(self, node_id):
        return Path(self.nodes[node_id]["log_file"]).read_text(errors="replace")

    def count_log_matches(self, text, role):
        return sum(self.read_log(node_id).count(text) for node_id in self.list_nodes(role))

    def select_store(self, node_id):
        self.address = self.addresses[int(node_id.rsplit("-", 1)[1])]

    def send_probe(self, host, vm, frame=None, timeout=0.5):
        """Returns the verdict's name or number for an ingress frame, or None without a reply."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(timeout)
            request = struct.pack("!QBB", 0, 0, len(vm)) + vm.encode() + (frame or build_tcp_frame())
            probe_socket.sendto(request, self.get_probe_address(host))
            try:
                verdict = probe_socket.recv(64)[8]
            except OSError:
                return None
            return VERDICT_NAMES.get(verdict, verdict)


class TrafficMonitor:
    """Probes each (host, VM) of `targets` with a permitted packet every `interval` seconds, in a thread."""

    def __init__(self, cluster, targets, interval=0.05):
        self.cluster, self.targets, self.interval = cluster, targets, interval
        self.verdicts, self.dropped_seconds, self.is_stopping = collections.Counter(), collections.Counter(), False
        self.thread = threading.Thread(target=self.send_probes, daemon=True)

    def send_probes(self):
        previous_time = read_clock()
        while not self.is_stopping:
            verdicts = [(target, self.cluster.send_probe(*target)) for target in self.targets]
            time.sleep(self.interval)
            now = read_clock()
            for target, verdict in verdicts:
                self.verdicts[verdict] += 1
                self.dropped_seconds[target] += 0 if verdict in ("forwarded", None) else now - previous_time
            previous_time = now

    def get_longest_outage(self):
        """Returns the most seconds for which one target answered with a drop."""
        return round(max(self.dropped_seconds.values(), default=0), 1)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopping = True
        self.thread.join()

    def __str__(self):
        return f"dropped for {self.get_longest_outage()} s, verdicts {dict(self.verdicts)}"


@contextlib.contextmanager
def start_cluster(host_count=2, relay_count=2, arguments=()):
    directory = tempfile.mkdtemp(prefix="epochwall-stress-")
    cluster = None
    try:
        command = [
            BINARY,
            "dev",
            "up",
            "--dir",
            directory,
            "--relays",
            str(relay_count),
            "--hosts",
            str(host_count),
            *arguments,
        ]
        subprocess.run(command, check=True, capture_output=True)
        cluster = Cluster(directory)
        yield cluster
    finally:
        if cluster:
            cluster.signal_nodes(signal.SIGKILL, *cluster.nodes)
            time.sleep(0.3)
            if os.environ.get("EPOCHWALL_LOG_DIRECTORY"):
                shutil.copytree(Path(directory) / "logs", os.environ["EPOCHWALL_LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(directory, ignore_errors=True)


TRACKED_RULE = build_rule("tracked", ALLOWED_PORT, "allow", 0)


def build_ipv6_frame(index, flags=2):
    """Returns an ingress TCP frame to ALLOWED_PORT, from a source address that `index` selects."""
    source, destination = (
        (0x20010DB8 << 96 | 1 << 64 | index + 1).to_bytes(16, "big"),
        (0x20010DB8 << 96 | 5).to_bytes(16, "big"),
    )
    segment = struct.pack("!HHIIBBHI", 40000, ALLOWED_PORT, 1000, 1001, 0x50, flags, 65535, 0)
    return (
        bytes.fromhex("02000000000102000000000286dd")
        + struct.pack("!IHBB", 6 << 28, 20, 6, 64)
        + source
        + destination
        + segment
    )


def open_connections(cluster, host, vm, connection_count):
    """Sends one IPv6 SYN for each of `connection_count` connections, in windows that fit the probe socket's buffer."""
    request = bytearray(struct.pack("!QBB", 0, 0, len(vm)) + vm.encode() + build_ipv6_frame(0))
    offset, pack_index = 10 + len(vm) + 14 + 8 + 12, struct.Struct("!I").pack_into
    with (
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as data_socket,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as window_socket,
    ):
        for probe_socket in (data_socket, window_socket):
            probe_socket.connect(cluster.get_probe_address(host))
        window_socket.settimeout(10)
        for index in range(connection_count):
            pack_index(request, offset, index + 1)
            if index % 128 == 127:
                window_socket.send(request)
                window_socket.recv(64)
            else:
                data_socket.send(request)


def count_connections(cluster, vm):
    return cluster.call_api("GET", f"/v1/vms/{vm}/drops")["connections"]


def run_local_command(cluster, host, *arguments):
    command = [BINARY, "local", "--data-directory", cluster.nodes[host]["data_directory"], *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=90)
