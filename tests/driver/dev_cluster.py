"""A cluster that `epochwall dev up` starts."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import urllib.parse
from pathlib import Path

from driver.addresses import get_index
from driver.api import ApiClient
from driver.environment import get_binary
from driver.errors import require
from driver.nodes import block_addresses
from driver.probes import ProbeClient
from driver.processes import has_exited, is_process_running
from driver.waiting import poll_condition, wait_or_raise, wait_until


class DevCluster(ApiClient, ProbeClient):
    """A context manager. `arguments` are further arguments of `dev up`."""

    def __init__(self, *arguments, host_count=2, relay_count=2):
        super().__init__()
        self.binary, self.restarted_processes = get_binary(), []
        self.arguments = ["--hosts", str(host_count), "--relays", str(relay_count), *arguments]

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="epochwall-case-"))
        try:
            command = [self.binary, "dev", "up", "--dir", self.directory, *self.arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            self.load_description()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.restarted_processes:
            process.kill()
            process.wait()
        subprocess.run([self.binary, "dev", "down", "--dir", self.directory], stdout=subprocess.DEVNULL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def load_description(self):
        description = json.loads((self.directory / "cluster.json").read_text())
        self.api_urls, self.token = [url.rstrip("/") for url in description["api"]], description["token"]
        self.nodes = {str(node["id"]): node for node in description["nodes"]}
        self.stores, self.ca_file = self.list_nodes("store"), description["ca_file"]
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)

    def get_api_address(self, store):
        url = urllib.parse.urlsplit(self.api_urls[get_index(store)])
        return url.hostname, url.port

    def connect_to_store(self, store):
        return http.client.HTTPSConnection(*self.get_api_address(store), context=self.tls_context)

    def get_probe_address(self, host):
        address, port = self.nodes[host]["probe_address"].rsplit(":", 1)
        return address, int(port)

    def list_nodes(self, role):
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def is_running(self, node_id):
        return is_process_running(self.nodes[node_id]["pid"])

    def read_log(self, node_id):
        return Path(self.nodes[node_id]["log_file"]).read_text(errors="replace")

    def signal_nodes(self, signal_number, *node_ids):
        for node_id in node_ids:
            os.kill(self.nodes[node_id]["pid"], signal_number)

    def stop_nodes(self, *node_ids, signal_number=signal.SIGKILL, timeout=20):
        self.signal_nodes(signal_number, *node_ids)
        seconds = wait_until(lambda: not any(map(self.is_running, node_ids)), timeout, 0.01)
        require(seconds is not None, f"{node_ids} did not exit within {timeout} s of signal {signal_number}")

    def start_nodes(self, *node_ids, flags=()):
        for node in map(self.nodes.get, node_ids):
            with open(node["log_file"], "a") as log_file:
                command = [*node["command"], *flags]
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
            node["pid"] = process.pid
            self.restarted_processes.append(process)

    def isolate_node(self, node_id):
        address = self.nodes[node_id]["machine"]
        pairs = [(address, node["machine"]) for other_id, node in self.nodes.items() if other_id != node_id]
        block_addresses(pairs + [pair[::-1] for pair in pairs])

    def restart_agent(self, host, signal_number=signal.SIGTERM):
        self.stop_nodes(host, signal_number=signal_number)
        self.start_nodes(host)

    def take_over_agent(self, host):
        """Replaces the agent of `host` with `epochwall agent --take-over`."""
        previous_pid = self.nodes[host]["pid"]
        self.start_nodes(host, flags=["--take-over"])
        require(poll_condition(lambda: has_exited(previous_pid)), f"the agent of {host} was not taken over")

    def build_local_command(self, host, *arguments):
        return [self.binary, *map(str, arguments), "--data-directory", self.nodes[host]["data_directory"], "--json"]

    def run_local_command(self, host, *arguments):
        """Returns the JSON output of a command that calls the agent of `host`, and that must succeed."""
        result = subprocess.run(self.build_local_command(host, *arguments), check=True, stdout=subprocess.PIPE)
        return json.loads(result.stdout or "{}")

    def get_local_status(self, host):
        """Returns None while the local API of `host` does not answer."""
        result = subprocess.run(self.build_local_command(host, "local", "status"), capture_output=True)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def wait_for_gate(self, host, vm, timeout_s=30):
        def is_open():
            status = self.get_local_status(host)
            return status and has_open_gate(status, vm) and status["lease_remaining_ms"] > 0

        wait_or_raise(is_open, f"the gate of {vm} on {host} is open", timeout_s)


def has_open_gate(local_status, vm):
    return any(gate["vm"] == vm and gate["is_open"] for gate in local_status["gates"])
