"""One store node, and agents in their own network namespaces, on a management network."""

import argparse
import http.client
import json
import os
import select
import signal
import socket
import ssl
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .guest_image import REPOSITORY
from .namespaces import Argument, JsonValue, Namespace, Testbed, check_condition, wait_until

STORE_IP = "192.0.2.1"
API_PORT = 7443
Rule = dict[str, str | int]


def add_binary_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--binary",
        type=lambda text: Path(text).resolve(),
        default=REPOSITORY / "target/release/epochwall",
        help="the epochwall binary (default: the release build)",
    )


def create_rule(rule_id: str, direction: str, protocol: str, action: str = "allow", **fields: str | int) -> Rule:
    return {"id": rule_id, "priority": 100, "direction": direction, "action": action, "protocol": protocol, **fields}


@dataclass
class Host:
    id: str
    address: str
    namespace: Namespace
    binary: Path
    agent_command: list[Argument]

    @property
    def data_directory(self) -> Path:
        return self.namespace.directory / self.id

    @property
    def agent_socket(self) -> Path:
        return self.data_directory / "agent.sock"

    def start_agent(self) -> None:
        self.namespace.start_process(self.id, *self.agent_command)

    def try_local_command(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        return self.namespace.try_command(self.binary, *arguments, "--data-directory", self.data_directory, "--json")

    def run_local_command(self, *arguments: Argument) -> JsonValue:
        result = self.try_local_command(*arguments)
        check_condition(result.returncode == 0, f"{arguments} failed on {self.id}: {result.stderr}")
        return json.loads(result.stdout)

    def kill_agent(self, signal_number: int = signal.SIGKILL) -> None:
        """Waits for the exit. After a graceful restart, the agent is not this script's child."""
        with open(os.pidfd_open(self.run_local_command("local", "status")["process_id"])) as process:
            signal.pidfd_send_signal(process.fileno(), signal_number)
            select.select([process], [], [])


class Cluster:
    def __init__(self, testbed: Testbed, binary: Path) -> None:
        self.testbed, self.binary, self.hosts = testbed, binary, list[Host]()
        self.certificates = testbed.directory / "certificates"
        self.token_file = testbed.directory / "token"
        self.control = testbed.create_namespace("control")
        self.control.run_ip("link add management up type bridge", f"address add {STORE_IP}/24 dev management")
        self.control.run_command(binary, "certificate", "create-authority", "--authority-directory", self.certificates)
        data_directory = ("--data-directory", testbed.directory / "store")
        self.control.run_command(
            *(binary, "store", "init", "--id", "store", f"--voter=store={STORE_IP}:7400"),
            *(*data_directory, "--token-file", self.token_file),
        )
        self.store_process = self.control.start_process(
            "store",
            *(*self.prepare_node("store", "store", STORE_IP), *data_directory),
            *("--runtime-directory", testbed.memory_directory, "--stores", f"{STORE_IP}:7400"),
            *("--api-listen", f"{STORE_IP}:{API_PORT}"),
        )
        wait_until(lambda: self.control.try_command(*self.get_client_command("host", "list")).returncode == 0, "ready")

    def prepare_node(self, role: str, node_id: str, address: str) -> list[Argument]:
        """Issues a certificate, and returns the start of the node's command."""
        self.control.run_command(
            *(self.binary, "certificate", "issue", "--authority-directory", self.certificates),
            *("--role", role, *(("--name", address) if role == "store" else ()), node_id),
        )
        return [
            *(self.binary, role, "--ca-file", self.certificates / "ca.pem", "--listen", f"{address}:7400"),
            *("--certificate-file", self.certificates / f"{node_id}.pem"),
            *("--key-file", self.certificates / f"{node_id}.key"),
        ]

    def add_host(self, *launcher: Argument) -> Host:
        """Starts an agent, through `launcher` if one is given, and waits until its host is live."""
        host_id, address = f"host-{len(self.hosts)}", f"192.0.2.{10 + len(self.hosts)}"
        namespace = self.testbed.create_namespace(host_id)
        namespace.connect_namespace("management", self.control, host_id, bridge="management")
        namespace.run_ip(f"address add {address}/24 dev management")
        command = [*launcher, *self.prepare_node("agent", host_id, address), "--relays", f"{STORE_IP}:7400"]
        host = Host(host_id, address, namespace, self.binary, command)
        host.agent_command += ["--data-directory", host.data_directory]
        host.agent_command += ["--runtime-directory", self.testbed.memory_directory]
        host.start_agent()
        self.hosts.append(host)
        wait_until(
            lambda: sum(item["state"] == "live" for item in self.call_api("GET", "hosts")["items"]) == len(self.hosts),
            f"{host_id} is live",
        )
        return host

    def get_client_command(self, *arguments: Argument) -> list[Argument]:
        return [
            *(self.binary, *arguments, "--api", f"https://{STORE_IP}:{API_PORT}"),
            *("--ca-file", self.certificates / "ca.pem", "--token-file", self.token_file, "--json"),
        ]

    def start_client(self, *arguments: Argument) -> subprocess.Popen[bytes]:
        return self.control.start_process("client", *self.get_client_command(*arguments))

    def connect_api(self) -> socket.socket:
        context = ssl.create_default_context(cafile=self.certificates / "ca.pem")
        with self.control.create_socket(socket.AF_INET, socket.SOCK_STREAM) as stream:
            stream.connect((STORE_IP, API_PORT))
            return context.wrap_socket(stream, server_hostname=STORE_IP)

    def call_api(self, method: str, path: str, body: object = None) -> JsonValue:
        """A write returns once it is enforced."""
        headers = {"Authorization": f"Bearer {self.token_file.read_text().strip()}", "Content-Type": "application/json"}
        headers["Epochwall-Unknown-State"] = "true"
        with self.connect_api() as stream:
            connection = http.client.HTTPConnection(STORE_IP, API_PORT)
            connection.sock = stream
            connection.request(method, f"/v1/{path}", None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
            connection.close()
        check_condition(response.status == 200, f"{method} {path} returned {response.status}: {content!r}")
        return json.loads(content)

    def create_vm(self, vm_id: str, host: Host, rules: list[Rule], mac: str, addresses: list[str]) -> None:
        """The VM's one policy has the VM's id."""
        self.call_api("PUT", f"policies/{vm_id}", {"rules": rules})
        self.call_api("PUT", f"vms/{vm_id}", {"tenant": "t", "policies": [vm_id], "mac": mac, "addresses": addresses})
        self.call_api("POST", f"vms/{vm_id}/place", {"host": host.id})
