"""Starts a cluster in private namespaces, and injects faults. Needs `unshare`, `ip`, `nft` and $EPOCHWALL_BINARY."""

import argparse
import bisect
import collections
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

INGRESS, EGRESS = 0, 1
FORWARDED = 0
LINK_PORT, CLIENT_PORT = 7400, 7443
SUBNETS = {"store": 1, "relay": 2, "host": 3}
DRIVER_ADDRESS = "127.9.0.1"
VM_ADDRESS, REMOTE_ADDRESS = "10.0.0.5", "203.0.113.9"
RULE_PORTS = range(1000, 1006)
read_clock = time.monotonic


def enter_namespaces():
    """Re-executes the script in private namespaces, so that no packet or process escapes it. With --same-pid-namespace,
    only `Cluster.__exit__` ends the nodes."""
    if "EPOCHWALL_BINARY" not in os.environ:
        sys.exit("set EPOCHWALL_BINARY to the path of the epochwall binary")
    if os.environ.get("HISTORY_CHECK_ISOLATED") != "1":
        flags = ["--net", "--mount"]
        flags += [] if "--same-pid-namespace" in sys.argv else ["--pid", "--fork", "--kill-child", "--mount-proc"]
        flags += ["--map-root-user"] if os.geteuid() else []
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "HISTORY_CHECK_ISOLATED": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def wait_until(predicate, timeout, interval=0.05):
    """Returns the seconds until `predicate` held, or None after `timeout`."""
    start = read_clock()
    while read_clock() - start < timeout:
        if predicate():
            return read_clock() - start
        time.sleep(interval)
    return None


def get_address(node):
    role, index = node.rsplit("-", 1)
    return f"127.{SUBNETS[role]}.0.{int(index) + 1}"


def build_rule(rule_id, port, action="allow", priority=10):
    return {
        "id": rule_id,
        "priority": priority,
        "direction": "ingress",
        "action": action,
        "protocol": "udp",
        "destination_ports": str(port),
    }


def build_probe(tag, vm, direction, vm_port, remote_port):
    """Returns a probe request with one UDP frame. The product does not verify checksums."""
    endpoints = [(REMOTE_ADDRESS, remote_port), (VM_ADDRESS, vm_port)]
    (source, source_port), (destination, destination_port) = endpoints if direction == INGRESS else endpoints[::-1]
    packet = struct.pack(
        "!BBHHHBBH4s4sHHHH",
        0x45,
        0,
        28,
        0,
        0,
        64,
        17,
        0,
        socket.inet_aton(source),
        socket.inet_aton(destination),
        source_port,
        destination_port,
        8,
        0,
    )
    return (
        struct.pack("!QBB", tag, direction, len(vm))
        + vm.encode()
        + bytes.fromhex("0200000000010200000000020800")
        + packet
    )


def format_witness_slots(witnesses):
    return [f"{witness}={get_address(witness)}:{LINK_PORT}" for witness in witnesses]


class Cluster:
    do_stores_list_pool = False
    # The operator token that a restore has suspended, until `approve_tokens`.
    source_token = None

    def __init__(self, store_count=3, relay_count=3, host_count=2, lease_ms=5000, store_flags=(), directory=None):
        self.binary = os.path.abspath(os.environ["EPOCHWALL_BINARY"])
        self.is_temporary = directory is None
        self.directory = Path(directory or tempfile.mkdtemp(prefix="epochwall-history-")).resolve()
        self.stores = [f"store-{index}" for index in range(store_count)]
        self.store_pool = [f"store-{index}" for index in range(store_count + 1)]
        self.relays = [f"relay-{index}" for index in range(relay_count)]
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.lease, self.store_flags = lease_ms / 1000, list(store_flags)
        self.processes, self.connections = {}, threading.local()

    def __enter__(self):
        self.certificates = self.directory / "certificates"
        authority = ["--authority-directory", self.certificates]
        self.run_command("certificate", "create-authority", *authority)
        for store in self.store_pool:
            self.run_command("certificate", "issue", *authority, "--role", "store", "--name", get_address(store), store)
        for role, nodes in [("relay", self.relays), ("agent", self.hosts)]:
            if nodes:
                self.run_command("certificate", "issue", *authority, "--role", role, *nodes)
        self.tls_context = ssl.create_default_context(cafile=self.certificates / "ca.pem")
        self.initialize_store("--token-file", self.directory / "token", "--lease-ms", int(self.lease * 1000))
        self.token = (self.directory / "token").read_text().strip()
        self.start_nodes(*self.stores, *self.relays, *self.hosts)
        self.wait_until_ready()
        return self

    def __exit__(self, *_):
        self.stop_nodes(*self.processes)
        if self.is_temporary:
            # The successor of a reloaded agent is not in `self.processes`, and can still write.
            shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, prefix=()):
        result = subprocess.run([*prefix, self.binary, *map(str, arguments)], capture_output=True, text=True)
        if check and result.returncode:
            raise RuntimeError(f"epochwall {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def run_client(self, *arguments, **options):
        urls = ",".join(f"https://{get_address(store)}:{CLIENT_PORT}" for store in self.stores)
        return self.run_command(
            *arguments, "--api", urls, "--ca-file", self.certificates / "ca.pem", "--token", self.token, **options
        )

    def list_slot_witnesses(self):
        """Returns the witnesses that `store init` names. Without any, and with an earlier release, the slots are open."""
        witnesses = vars(self).get("witnesses", [])
        return witnesses if len(witnesses) in (3, 5) and self.supports_witness_slots() else []

    def supports_witness_slots(self):
        return "--witness " in self.run_command("store", "init", "--help").stdout

    def set_witness_slots(self, witnesses):
        self.run_client("cluster", "set-witnesses", *format_witness_slots(witnesses), "--confirm-images-destroyed")

    def initialize_store(self, *flags, **options):
        voters = [part for store in self.stores for part in ("--voter", f"{store}={get_address(store)}:{LINK_PORT}")]
        first = self.stores[0]
        self.is_restoring = "--from-backup" in flags or "--from-data-directory" in flags
        slots = [] if self.is_restoring else format_witness_slots(self.list_slot_witnesses())
        result = self.run_command(
            "store",
            "init",
            "--data-directory",
            self.get_data_directory(first),
            "--id",
            first,
            *voters,
            *(f"--witness={slot}" for slot in slots),
            *flags,
            **options,
        )
        # A restore by an earlier release issues no token.
        token_file = self.get_data_directory(first) / "operator.token"
        if self.is_restoring and result.returncode == 0 and token_file.exists():
            self.source_token = self.source_token or self.token
            self.token = token_file.read_text().strip()
        return result

    def approve_tokens(self):
        """Approves the tokens that a restore has suspended, and returns to the operator token from before it."""
        if self.source_token:
            self.run_client("token", "approve", "--all-suspended")
            self.token, self.source_token = self.source_token, None

    def build_acceptance_flags(self):
        """With these flags, the exit code of `cluster reconcile` depends only on what it finds."""
        return ["--accept-lost-changes", self.call_api("GET", "/v1/cluster")["history_id"]]

    def restore_backup(self, backup_file, *flags, **options):
        """Follows steps 1 to 4 of "Back up and restore" in docs/operations.md. `wait_until_ready` attests."""
        self.stop_nodes(*self.stores, *self.relays)
        for store in self.stores:
            self.replace_disk(store)
        self.initialize_store("--from-backup", backup_file, *flags, **options)
        self.start_nodes(*self.stores, *self.relays)

    def attest_restore(self):
        """Runs each `cluster fence-witnesses` command that a restored store asks for until it serves, and approves the tokens."""
        deadline = time.monotonic() + 150
        while vars(self).get("is_restoring"):
            status = self.get_status()
            self.is_restoring = not status.get("leader") or bool(status.get("suspension"))
            if time.monotonic() > deadline:
                raise RuntimeError(f"the restored store does not serve: {status}")
            # The witnesses of the source are starting too, so their set needs no attestation.
            suspension = status.get("suspension") or ""
            if "waits to hear from" not in suspension and (match := re.search(r"fence-witnesses (\d+)", suspension)):
                self.run_client("cluster", "fence-witnesses", match[1], "--confirm-stopped")
            time.sleep(0.2)
        self.approve_tokens()

    def wait_until_ready(self, timeout=40):
        self.attest_restore()

        def is_ready():
            status = self.get_status()
            has_witnesses = len(self.relays) < 3 or status.get("lease", {}).get("witnesses")
            return status.get("live_host_count") == len(self.hosts) and has_witnesses

        if wait_until(is_ready, timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s")
        time.sleep(1.5)

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def build_command(self, node):
        role, address = node.rsplit("-", 1)[0], get_address(node)
        join_addresses = lambda nodes: ",".join(f"{get_address(other)}:{LINK_PORT}" for other in nodes)
        command = [
            self.binary,
            "agent" if role == "host" else role,
            "--ca-file",
            self.certificates / "ca.pem",
            "--certificate-file",
            self.certificates / f"{node}.pem",
            "--key-file",
            self.certificates / f"{node}.key",
            "--listen",
            f"{address}:{LINK_PORT}",
            "--source-address",
            address,
            "--failure-domain",
            f"domain-{node}",
        ]
        if role == "host":
            command += [
                "--relays",
                join_addresses(self.relays or self.stores),
                "--probe-address",
                f"{address}:{CLIENT_PORT}",
            ]
        else:
            # A recovery waits for every address in a store node's list, so that list has no spare address by default.
            listed = self.stores if role == "store" and not self.do_stores_list_pool else self.store_pool
            command += ["--stores", join_addresses(listed), "--threads", "1"]
        if role != "relay":
            command += ["--data-directory", self.get_data_directory(node)]
        if role == "store":
            command += [
                "--api-listen",
                f"{address}:{CLIENT_PORT}",
                "--runtime-directory",
                f"/dev/shm/{node}",
                *self.store_flags,
            ]
        return list(map(str, command))

    def start_nodes(self, *nodes, flags=()):
        for node in nodes:
            with open(self.directory / f"{node}.log", "a") as log_file:
                self.processes[node] = subprocess.Popen(
                    [*self.build_command(node), *flags], stdout=log_file, stderr=log_file
                )

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def clear_runtime_directories(self, *stores):
        """Has the effect of a reboot on stopped `stores`."""
        for store in stores:
            shutil.rmtree(f"/dev/shm/{store}", ignore_errors=True)

    def copy_disk(self, node):
        """Returns a crash-consistent copy of the data directory of a running `node`."""
        image = Path(tempfile.mkdtemp(dir=self.directory, prefix="image-")) / node
        self.signal_nodes(signal.SIGSTOP, node)
        time.sleep(0.02)
        shutil.copytree(self.get_data_directory(node), image, ignore=shutil.ignore_patterns("*.sock"))
        self.signal_nodes(signal.SIGCONT, node)
        return image

    def replace_disk(self, node, image=None):
        shutil.rmtree(self.get_data_directory(node), ignore_errors=True)
        if image:
            shutil.move(image, self.get_data_directory(node))

    def list_nodes(self):
        return [*self.store_pool, *self.relays, *self.hosts]

    def block_links(self, links):
        """Drops the packets of each (source, destination) in `links`, and of no other pair."""
        elements = ", ".join(
            f"{get_address(source)} . {get_address(destination)}" for source, destination in set(links)
        )
        rule = f"ip saddr . ip daddr {{ {elements} }} drop;" if elements else ""
        script = (
            "table ip faults\ndelete table ip faults\n"
            f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def isolate_nodes(self, *nodes):
        links = [(node, other) for node in nodes for other in self.list_nodes() if other not in nodes]
        self.block_links(links + [link[::-1] for link in links])

    def send_request(self, method, path, body=None, store=None, headers=None, timeout=40, token=None):
        """Returns (status, JSON body). Status 0 means that no response arrived."""
        store = store or self.stores[0]
        connection = vars(self.connections).pop(store, None) or http.client.HTTPSConnection(
            get_address(store), CLIENT_PORT, context=self.tls_context, source_address=(DRIVER_ADDRESS, 0)
        )
        headers = {
            "Authorization": f"Bearer {token or self.token}",
            "Content-Type": "application/json",
            "Epochwall-Unknown-State": "true",
            **(headers or {}),
        }
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            content = response.read()
            result = response.status, json.loads(content) if content.startswith(b"{") else {}
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, {"detail": repr(error)}
        vars(self.connections)[store] = connection
        return result

    def call_api(self, method, path, body=None, store=None):
        """Repeats the request under one idempotency key until it returns 200."""
        headers = {} if method == "GET" else {"Idempotency-Key": os.urandom(8).hex()}
        for _ in range(40):
            status, reply = self.send_request(method, path, body, store, headers)
            if status == 200:
                return reply
            if status not in (0, 503):
                break
            time.sleep(0.1)
        raise RuntimeError(f"{method} {path} returned {status}: {reply}")

    def call_agent(self, host, method, path, body=None):
        connection = http.client.HTTPConnection("localhost")
        try:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(1)
            connection.sock.connect(str(self.get_data_directory(host) / "agent.sock"))
            connection.request(
                method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json"}
            )
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            connection.close()

    def get_status(self):
        for store in self.stores:
            status, reply = self.send_request("GET", "/v1/cluster?timeout_ms=500", store=store, timeout=1)
            if status == 200 and reply.get("leader"):
                return reply
            # While the log may lack the revocation of a token, the status is this refusal.
            if reply.get("type", "").endswith(("history-unverified", "history-stopped")):
                return {"suspension": reply["detail"]}
        return {}

    def create_vm(self, vm, host, rules):
        self.call_api("PUT", f"/v1/policies/acme.{vm}", {"rules": rules})
        self.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": [f"acme.{vm}"]})
        self.call_api("POST", f"/v1/vms/{vm}/place", {"host": host})

    def send_probe(self, host, vm, vm_port, direction=INGRESS, remote_port=40000):
        """Returns (verdict, epoch, version), or three Nones without a reply."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(0.5)
            probe_socket.sendto(build_probe(1, vm, direction, vm_port, remote_port), (get_address(host), CLIENT_PORT))
            try:
                return struct.unpack("!QBQQ", probe_socket.recv(64))[1:]
            except OSError:
                return None, None, None

    def is_forwarded(self, host, vm, vm_port):
        return self.send_probe(host, vm, vm_port)[0] == FORWARDED

    def measure_forwarding(self, host, vm, vm_port, timeout):
        """Returns the seconds for which `host` keeps forwarding, at most `timeout`, or 0 if it drops the first probe."""
        if not self.is_forwarded(host, vm, vm_port):
            return 0
        return wait_until(lambda: not self.is_forwarded(host, vm, vm_port), timeout) or timeout
