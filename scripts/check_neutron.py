#!/usr/bin/env python3
"""Checks the Neutron driver in a whole OpenStack: its own tests, Tempest, and a guest that Nova boots and migrates."""

import argparse
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from cloud import installation, nova, services, tempest
from cloud.nova import BRIDGE, NOVA_PORT
from cloud.services import NEUTRON_PORT, START_TIMEOUT_S, Cloud
from testbed.cluster import API_PORT, STORE_IP, Cluster, add_binary_option
from testbed.dev_cluster import DevCluster
from testbed.guest_image import build_guest_image
from testbed.namespaces import (
    CheckError,
    JsonValue,
    Namespace,
    check_condition,
    enter_network_namespace,
    open_testbed,
    wait_until,
)

PARTS = ("driver", "nova", "tempest")
CLOUD_ADDRESS = "192.0.2.2"
GUEST_ADDRESS = "10.0.0.5"
PERMITTED_PORT, REVOKED_PORT, DENIED_PORT = 80, 443, 22
SILENCE_S = 2


class EchoStream:
    """A TCP connection to the guest that exchanges a byte every 10 ms, and fails if it breaks."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._reply_times = [time.monotonic()]
        connection.settimeout(None)
        self._thread = threading.Thread(target=self._exchange_bytes, daemon=True)
        self._thread.start()

    def _exchange_bytes(self) -> None:
        while self._connection.send(b"x") and self._connection.recv(1):
            self._reply_times.append(time.monotonic())
            time.sleep(0.01)

    def measure_longest_gap_s(self, start_time: float) -> float:
        """Waits for a reply after this call."""
        now = time.monotonic()
        wait_until(lambda: self._reply_times[-1] > now or not self._thread.is_alive(), "the guest replies", 120)
        check_condition(self._thread.is_alive(), "the permitted connection broke")
        times = [start_time, *(item for item in self._reply_times if item > start_time)]
        return max(later - earlier for earlier, later in zip(times, times[1:], strict=False))


def is_echoed(connection: socket.socket) -> bool:
    try:
        connection.send(b"x")
        return connection.recv(1) == b"x"
    except TimeoutError:
        return False


class GuestCheck:
    """Uses the group and the port that the guide's commands have created."""

    def __init__(self, cloud: Cloud, cluster: Cluster, client: Namespace) -> None:
        self.cloud, self.cluster, self.client = cloud, cluster, client
        [self.port] = self.call_neutron("GET", "ports?name=web-1")

    def call_neutron(self, method: str, path: str, body: object = None) -> JsonValue:
        return self.cloud.call_api(NEUTRON_PORT, method, f"/v2.0/{path}", body)

    def call_nova(self, method: str, path: str, body: object = None) -> JsonValue:
        return self.cloud.call_api(NOVA_PORT, method, f"/v2.1/{path}", body)

    def allow_port(self, port_number: int) -> str:
        """Returns the rule's path."""
        rule = {"security_group_id": self.port["security_groups"][0], "direction": "ingress", "protocol": "tcp"}
        body = {"security_group_rule": rule | {"port_range_min": port_number, "port_range_max": port_number}}
        return f"security-group-rules/{self.call_neutron('POST', 'security-group-rules', body)['id']}"

    def try_connection(self, port_number: int) -> socket.socket | None:
        connection = self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        connection.settimeout(SILENCE_S)
        if connection.connect_ex((GUEST_ADDRESS, port_number)) == 0 and is_echoed(connection):
            return connection
        connection.close()
        return None

    def open_connection(self, port_number: int) -> socket.socket:
        deadline = time.monotonic() + START_TIMEOUT_S
        while (connection := self.try_connection(port_number)) is None:
            check_condition(time.monotonic() < deadline, f"the guest does not answer on port {port_number}")
            time.sleep(0.1)
        return connection

    def boot_guest(self) -> str:
        """Returns the server's path."""
        arguments = f"ipv4={GUEST_ADDRESS}/24 ipv6=fd00::5/64 echo_ports={PERMITTED_PORT},{REVOKED_PORT},{DENIED_PORT}"
        nova.upload_image(self.cloud, build_guest_image(), "guest", arguments)
        self.cloud.run_script("""
            openstack flavor create tiny --ram 192 --disk 1 --vcpus 1
            openstack server create web-1 --image guest --flavor tiny --port web-1 --wait
        """)
        check_condition(self.call_neutron("GET", f"ports/{self.port['id']}")["status"] == "ACTIVE", "the port is DOWN")
        return f"servers/{self.call_nova('GET', 'servers')[0]['id']}"

    def read_vm(self) -> JsonValue:
        return self.cluster.call_api("GET", f"vms/{self.port['id']}")

    def migrate_guest(self, server_path: str, stream: EchoStream) -> None:
        """Revokes a connection while the migration is staged."""
        rule_path, source = self.allow_port(REVOKED_PORT), self.read_vm()["host"]
        revoked_connection, start_time = self.open_connection(REVOKED_PORT), time.monotonic()
        self.call_nova("POST", f"{server_path}/action", {"os-migrateLive": {"host": None, "block_migration": True}})
        wait_until(lambda: (vm := self.read_vm())["migration"] or vm["host"] != source, "it is staged", START_TIMEOUT_S)
        self.call_neutron("DELETE", rule_path)
        check_condition(not is_echoed(revoked_connection), "the revoked connection passes after the 204")

        def has_migration_ended() -> bool:
            time.sleep(0.5)
            return bool(self.call_nova("GET", server_path)["status"] != "MIGRATING")

        wait_until(has_migration_ended, "Nova has ended the migration", START_TIMEOUT_S)
        server, vm = self.call_nova("GET", server_path), self.read_vm()
        check_condition(server["status"] == "ACTIVE", f"the server is {server['status']}")
        check_condition(source != server["OS-EXT-SRV-ATTR:host"] == vm["host"], f"from {source}, the VM is {vm}")
        check_condition(vm["current_migration"]["decision"] == "cutover", f"the VM was not cut over: {vm}")
        gap_s = stream.measure_longest_gap_s(start_time)
        check_condition(not is_echoed(revoked_connection), "the revoked connection passes on the target")
        check_condition(self.try_connection(DENIED_PORT) is None, "a denied port answers")
        port_path = f"ports/{self.port['id']}"
        wait_until(lambda: self.call_neutron("GET", port_path)["status"] == "ACTIVE", "the port is ACTIVE", 60)
        print(f"migrated from {source} to {vm['host']}; the TCP stream's longest gap was {gap_s * 1000:.0f} ms")

    def check_hot_plug(self, server_path: str) -> None:
        fields = {name: self.port[name] for name in ("network_id", "security_groups")}
        port_id = self.call_neutron("POST", "ports", {"port": fields})["id"]
        self.call_nova("POST", f"{server_path}/os-interface", {"interfaceAttachment": {"port_id": port_id}})
        wait_until(
            lambda: self.call_neutron("GET", f"ports/{port_id}")["status"] == "ACTIVE", "the port is ACTIVE", 120
        )
        ports = self.cluster.call_api("GET", f"vms/{port_id}/ports")
        is_open = (ports["host"], ports["nics"][0]["state"]) == (self.read_vm()["host"], "open")
        check_condition(is_open, f"the attached port is {ports}")
        self.call_nova("DELETE", f"{server_path}/os-interface/{port_id}")
        vm_path = f"vms/{port_id}"
        wait_until(lambda: self.cluster.call_api("GET", vm_path)["host"] is None, "it is unplaced", START_TIMEOUT_S)
        self.open_connection(PERMITTED_PORT)
        print("Nova attached a port to the running guest, and detached it")

    def check_outage(self) -> None:
        rule_path = self.allow_port(REVOKED_PORT)
        self.cluster.store_process.send_signal(signal.SIGSTOP)
        statuses = [self.cloud.try_api(NEUTRON_PORT, "DELETE", f"/v2.0/{rule_path}")[0] for _ in range(2)]
        self.cluster.store_process.send_signal(signal.SIGCONT)
        check_condition(statuses == [503, 503], f"deleting a rule without the store returned {statuses}")
        self.open_connection(REVOKED_PORT)
        self.call_neutron("DELETE", rule_path)
        check_condition(self.try_connection(REVOKED_PORT) is None, "the deleted rule still admits connections")
        print("without the store, a deletion and its repeat returned 503; afterwards it was enforced")

    def run_checks(self, migration_count: int) -> None:
        self.allow_port(PERMITTED_PORT)
        server_path = self.boot_guest()
        stream = EchoStream(self.open_connection(PERMITTED_PORT))
        check_condition(self.try_connection(DENIED_PORT) is None, "the rule that the guide deleted admits connections")
        print("Nova booted the guest")
        for _ in range(migration_count):
            self.migrate_guest(server_path, stream)
        self.check_hot_plug(server_path)
        self.check_outage()
        self.call_nova("DELETE", server_path)
        wait_until(lambda: self.read_vm()["host"] is None, "the deleted server's VM is unplaced", START_TIMEOUT_S)
        records = self.cluster.call_api("GET", "audit")["items"]
        user_id = self.cloud.run_command("openstack", "token", "issue", "-f", "value", "-c", "user_id").strip()
        check_condition(any(record.get("user") == user_id for record in records), "no audit record names the user")


def check_cloud(parts: list[str], migration_count: int) -> None:
    with open_testbed() as testbed:
        cluster = Cluster(testbed, installation.BINARY)
        hosts, client = [cluster.add_host() for _ in range(2)], testbed.create_namespace("client")
        client.run_ip(f"link add {BRIDGE} up type bridge", f"address add 10.0.0.250/24 dev {BRIDGE}")
        client.run_ip(f"link set {BRIDGE} address 02:00:00:00:00:01")
        for host in hosts:
            host.namespace.run_ip(f"link add {BRIDGE} up type bridge")
            host.namespace.connect_namespace("trunk", client, host.id, bridge=BRIDGE)
            host.namespace.run_ip(f"link set trunk master {BRIDGE}")
        cluster.control.run_ip(f"address add {CLOUD_ADDRESS}/32 dev lo")
        # Removing a namespace kills the processes in it, so this one leaves it first.
        original_namespace = testbed.cleanup.enter_context(open("/proc/self/ns/net"))
        testbed.cleanup.callback(enter_network_namespace, original_namespace.fileno())
        with open(f"/run/netns/{cluster.control.name}") as namespace:
            enter_network_namespace(namespace.fileno())
        ca_file, token = str(cluster.certificates / "ca.pem"), cluster.token_file.read_text().strip()
        connection = DevCluster(testbed.directory, [f"https://{STORE_IP}:{API_PORT}"], ca_file, token, {})
        cloud = Cloud.create(connection, CLOUD_ADDRESS)
        try:
            cloud.start_keystone()
            cloud.install_driver(has_keystone=True)
            cloud.start_neutron("neutron", NEUTRON_PORT, {}, process_count=3)
            cloud.start_neutron_workers()
            cloud.register_service("neutron", "network", NEUTRON_PORT)
            cloud.wait_for_neutron(NEUTRON_PORT, {"X-Auth-Token": cloud.admin_token})
            cloud.run_script(services.read_guide_blocks("sh")[1])
            if "nova" in parts:
                nova.start_nova(cloud, hosts, build_guest_image())
                GuestCheck(cloud, cluster, client).run_checks(migration_count)
            if "tempest" in parts:
                tempest.run_tempest(cloud)
            cloud.check_convergence()
        except (CheckError, OSError):
            cloud.print_logs()
            raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS, help="what to check (default: all)")
    parser.add_argument("--migrations", type=int, default=4, help="how often to live-migrate the guest (default: 4)")
    parser.add_argument("--install-only", action="store_true", help="install the packages and run nothing")
    arguments = parser.parse_args()
    if installation.is_isolated():
        check_cloud(arguments.parts, arguments.migrations)
        return
    installation.require_root()
    installation.install_debian_packages(*services.DEBIAN_PACKAGES, *nova.DEBIAN_PACKAGES)
    packages = ["keystone", "python-openstackclient", *nova.PYTHON_PACKAGES, *tempest.PYTHON_PACKAGES]
    installation.install_python_packages(packages)
    installation.install_rabbitmq()
    build_guest_image()
    if arguments.install_only:
        return
    script = Path(__file__).resolve()
    if "driver" in arguments.parts:
        command = [sys.executable, str(script.with_name("check_neutron_driver.py")), "--binary", arguments.binary]
        check_condition(subprocess.call(command) == 0, "the driver's tests failed")
    if set(arguments.parts) - {"driver"}:
        sys.exit(installation.start_isolated(["python", "-u", script, *sys.argv[1:]], arguments.binary).wait())


if __name__ == "__main__":
    main()
