"""The cluster and the Neutron servers that all tests share. No worker runs, so nothing hides a request's mistake."""

import atexit
import functools
import os
import signal
import socket
import struct
import subprocess
import unittest
import uuid
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any

from cloud.installation import BINARY
from cloud.services import NEUTRON_CONFIG, NEUTRON_PORT, Cloud, Sections, send_request
from networking_epochwall.client import CallOptions, Client, JsonObject
from proxy import Proxy
from testbed.dev_cluster import start_dev_cluster
from testbed.namespaces import JsonValue, wait_until

TIMEOUT_S = 120
# A second Neutron server, for the requests that are expected to time out.
SHORT_TIMEOUT_PORT = NEUTRON_PORT + 1
OUTSIDE_ADDRESS = "198.51.100.1"
HOSTS = ("host-0", "host-1", "host-2")
# The probe port's verdicts `gate_closed` and `lease_expired` (docs/packets.md).
CLOSED_VERDICTS = (1, 2)


@dataclass(frozen=True)
class Stack:
    cloud: Cloud
    proxy: Proxy
    client: Client
    """With the operator's token."""


def build_overrides(cloud: Cloud, driver_options: Mapping[str, object]) -> Sections:
    quotas = {f"quota_{name}": -1 for name in ("port", "security_group", "security_group_rule")}
    return {
        "epochwall": driver_options,
        "quotas": quotas,
        "oslo_policy": {"policy_file": cloud.directory / "policy.yaml"},
    }


@functools.cache
def start_stack() -> Stack:
    cleanup = ExitStack()
    cluster = cleanup.enter_context(start_dev_cluster(BINARY, "--hosts", "3", "--relays", "1", is_quiet=True))
    atexit.register(cleanup.close)
    cloud, proxy = Cloud.create(cluster), Proxy(cluster)
    cloud.install_driver(has_keystone=False)
    # The comparison begins with this list. So a worker behind the proxy can only replay the journal.
    proxy.refused_paths.add("/v1/address-sets")
    # Without Keystone, no caller has the role that Nova binds ports with.
    (cloud.directory / "policy.yaml").write_text("service_api: '@'\n")
    for name, port, timeout_s in (("neutron", NEUTRON_PORT, TIMEOUT_S), ("short-timeout", SHORT_TIMEOUT_PORT, 2)):
        options = {"api_urls": proxy.url, "timeout": timeout_s, "segments": "vxlan"}
        cloud.start_neutron(name, port, build_overrides(cloud, options))
    for port in (NEUTRON_PORT, SHORT_TIMEOUT_PORT):
        cloud.wait_for_neutron(port)
    return Stack(cloud, proxy, Client(cluster.urls, cluster.token, cluster.ca_file))


def create_options() -> CallOptions:
    return CallOptions.from_timeout(TIMEOUT_S)


def get_policy_path(group: JsonObject) -> str:
    return f"/v1/policies/{group['project_id']}.{group['id']}"


def get_address(port: JsonObject) -> str:
    return str(port["fixed_ips"][0]["ip_address"])


class DriverTestCase(unittest.TestCase):
    """Each test has a project of its own."""

    def setUp(self) -> None:
        stack = start_stack()
        self.cloud, self.proxy, self.client = stack.cloud, stack.proxy, stack.client
        self.project_id = uuid.uuid4().hex
        self._pool = ThreadPoolExecutor(16)
        self.addCleanup(self._pool.shutdown)

    def run(self, result: unittest.TestResult | None = None) -> unittest.TestResult | None:
        was_successful = result is not None and result.wasSuccessful()
        result = super().run(result)
        if was_successful and result is not None and not result.wasSuccessful() and hasattr(self, "cloud"):
            self.cloud.print_logs()
        return result

    def send(
        self,
        method: str,
        path: str,
        body: object = None,
        port: int = NEUTRON_PORT,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[int, JsonValue]:
        return send_request(self.cloud.address, port, method, f"/v2.0/{path}", body, headers)

    def call(self, method: str, path: str, body: object = None, status: int = 200) -> JsonValue:
        """Requires `status`, and returns the response's only member."""
        actual_status, answer = self.send(method, path, body)
        self.assertEqual(actual_status, status, answer)
        return next(iter(answer.values())) if isinstance(answer, dict) else answer

    def start_request(self, method: str, path: str, body: object = None, port: int = NEUTRON_PORT) -> Future[int]:
        return self._pool.submit(lambda: self.send(method, path, body, port)[0])

    def build_body(self, kind: str, **fields: object) -> JsonObject:
        return {kind: {"project_id": self.project_id, **fields}}

    def build_rule(self, group: JsonObject, port_number: int | None, **fields: object) -> JsonObject:
        ports = {"protocol": "tcp", "port_range_min": port_number, "port_range_max": port_number}
        rule = {"security_group_id": group["id"], "direction": "ingress", **ports, **fields}
        return self.build_body("security_group_rule", **rule)

    def create_resource(self, kind: str, status: int = 201, **fields: object) -> JsonObject:
        result: JsonObject = self.call("POST", f"{kind.replace('_', '-')}s", self.build_body(kind, **fields), status)
        return result

    def create_group(self, *port_numbers: int, **fields: object) -> JsonObject:
        """The group admits TCP to `port_numbers`, and `rules` has those rules by port number."""
        group = self.create_resource("security_group", 201, name="group", **fields)
        return group | {"rules": {number: self.create_rule(group, number) for number in port_numbers}}

    def create_rule(
        self, group: JsonObject, port_number: int | None, status: int = 201, **fields: object
    ) -> JsonObject:
        result: JsonObject = self.call(
            "POST", "security-group-rules", self.build_rule(group, port_number, **fields), status
        )
        return result

    @functools.cached_property
    def network(self) -> JsonObject:
        network = self.create_resource("network", shared=True)
        self.create_resource("subnet", network_id=network["id"], cidr="10.1.0.0/24", ip_version=4)
        return network

    def create_port(self, *groups: JsonObject, host: str = "host-0", status: int = 201, **fields: Any) -> JsonObject:  # noqa: ANN401
        defaults = {
            "network_id": self.network["id"],
            "security_groups": [group["id"] for group in groups],
            "device_owner": "compute:nova",
            "binding:host_id": host,
        }
        return self.create_resource("port", status, **defaults | fields)

    def update_port(self, port: JsonObject, fields: JsonObject, status: int = 200) -> JsonValue:
        return self.call("PUT", f"ports/{port['id']}", {"port": fields}, status)

    def find_resource(self, path: str) -> JsonObject | None:
        return self.client.find_resource(path, create_options())

    def read_vm(self, port: JsonObject) -> JsonObject:
        return self.client.read_resource(f"/v1/vms/{port['id']}", create_options())

    def overwrite_policy(self, group: JsonObject, revision_increment: int, **fields: object) -> None:
        """Writes as another client than the driver."""
        policy = self.client.read_resource(get_policy_path(group), create_options())
        body = {"rules": policy["rules"], "source_revision": policy["source_revision"] + revision_increment, **fields}
        query = {"if_history": self.client.read_resource("/v1/identity", create_options())["history"]}
        self.client.enforce_write("PUT", get_policy_path(group), body, create_options(), query)

    def read_rule_ids(self, group: JsonObject) -> set[str]:
        return {rule["id"] for rule in self.client.read_resource(get_policy_path(group), create_options())["rules"]}

    def is_allowed(self, port: JsonObject, port_number: int, source: str = OUTSIDE_ADDRESS) -> bool:
        """Whether the port's rules and address check admit a TCP connection."""
        return self.is_forwarded(port, "ingress", source, get_address(port), port_number)

    def is_forwarded(self, port: JsonObject, direction: str, source: str, destination: str, port_number: int) -> bool:
        packet: JsonObject = {"direction": direction, "protocol": "tcp", "source": source}
        packet |= {"destination": destination, "destination_port": port_number}
        answer: JsonObject = {}

        def read_verdict() -> bool:
            answer.clear()
            answer.update(self.client.read_resource(f"/v1/vms/{port['id']}/explain", create_options(), packet))
            return answer.get("drop_reason") not in ("gate_closed", "lease_expired")

        wait_until(read_verdict, "the port's host forwards", TIMEOUT_S)
        return {"forward": True, "drop": False}[answer["verdict"]]

    def is_gate_open(self, port: JsonObject, host: str) -> bool:
        """Asks the host itself, and not the store."""
        address, _, probe_port = self.cloud.cluster.probe_addresses[host].rpartition(":")
        request = struct.pack("!QBB", 1, 0, len(port["id"])) + port["id"].encode() + bytes(60)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(TIMEOUT_S)
            probe_socket.sendto(request, (address, int(probe_port)))
            return probe_socket.recv(64)[8] not in CLOSED_VERDICTS

    def try_sync(self) -> subprocess.CompletedProcess[str]:
        """Runs `neutron-epochwall-sync` with the short timeout."""
        files = (NEUTRON_CONFIG, NEUTRON_CONFIG.with_name("sync-overrides.conf"))
        self.cloud.write_config(files[1], {"epochwall": {"timeout": 2}})
        command = ["neutron-epochwall-sync", *(f"--config-file={file}" for file in files)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def start_extra_server(self, port: int, timeout_s: int = TIMEOUT_S) -> subprocess.Popen[bytes]:
        """Starts a Neutron server for a test to kill."""
        options = {"api_urls": self.proxy.url, "timeout": timeout_s, "segments": "vxlan"}
        return self.cloud.start_neutron(f"extra-{port}", port, build_overrides(self.cloud, options))

    def start_workers(self) -> subprocess.Popen[bytes]:
        return self.cloud.start_neutron_workers({"epochwall": {"api_urls": self.proxy.url, "segments": "vxlan"}})

    def assert_rules_match(self, group: JsonObject) -> None:
        rules = self.call("GET", f"security-groups/{group['id']}")["security_group_rules"]
        self.assertEqual(self.read_rule_ids(group), {rule["id"] for rule in rules})

    @contextmanager
    def run_workers(self) -> Iterator[None]:
        process = self.start_workers()
        try:
            yield
        finally:
            kill_server(process)

    @contextmanager
    def pause_nodes(self, role: str, *node_ids: str) -> Iterator[None]:
        process_ids = [node["pid"] for node in self.cloud.cluster.read_nodes(role) if node["id"] in node_ids]
        self.assertEqual(len(process_ids), len(node_ids))
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)


def kill_server(process: subprocess.Popen[bytes]) -> None:
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
