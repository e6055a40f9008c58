#!/usr/bin/env python3
"""Checks on real ports that the groups of a three-tier application follow its VMs, also during a migration.

Needs root.
"""

import argparse
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.namespaces import CheckError, Namespace, check_condition, open_testbed, wait_for_bridges

APP_PORT, DATABASE_PORT = 8080, 5432
# Shorter than TCP's first retransmission of a SYN, so a connection succeeds only if its first packet passes.
CONNECT_TIMEOUT_S = 0.9
DELIVERY_TIMEOUT_S, SILENCE_TIMEOUT_S = 5.0, 0.5
POLICIES = {
    "shop.web": [create_rule("out", "egress", "tcp")],
    "shop.app": [
        create_rule("from-web", "ingress", "tcp", source_group="shop.web", destination_ports=APP_PORT),
        create_rule("to-db", "egress", "tcp", destination_ports=DATABASE_PORT),
    ],
    "shop.db": [create_rule("from-app", "ingress", "tcp", source_group="shop.app", destination_ports=DATABASE_PORT)],
}


@dataclass
class Vm:
    id: str
    address: str
    namespace: Namespace
    host: Host


@dataclass(frozen=True)
class Connection:
    client: socket.socket
    server: socket.socket

    def list_deliveries(self, timeout_s: float) -> list[bool]:
        """Sends in both directions at once, and returns whether the server and the client receive it."""
        payload = os.urandom(16)
        self.client.sendall(payload)
        self.server.sendall(payload)
        deliveries = []
        for receiver in (self.server, self.client):
            receiver.settimeout(timeout_s)
            try:
                deliveries.append(receiver.recv(100) == payload)
            except TimeoutError:
                deliveries.append(False)
        return deliveries

    def is_open(self) -> bool:
        return all(self.list_deliveries(DELIVERY_TIMEOUT_S))


class Application:
    """Every VM has a port on both hosts. The bridges do not learn, so a migration needs no announcement."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.vm_count = cluster, 0
        self.network = cluster.testbed.create_namespace("network")
        self.network.run_ip("link add network up type bridge ageing_time 0")
        for policy, rules in POLICIES.items():
            cluster.call_api("PUT", f"policies/{policy}", {"rules": rules})
        self.database, self.app = self.create_vm("db", cluster.hosts[0]), self.create_vm("app", cluster.hosts[1])

    def create_vm(self, tier: str, host: Host) -> Vm:
        """Returns as soon as the placement does."""
        self.vm_count += 1
        vm_id, address, mac = f"{tier}{self.vm_count}", f"10.0.0.{self.vm_count}", f"52:54:00:00:00:{self.vm_count:02x}"
        namespace = self.cluster.testbed.create_namespace(vm_id)
        namespace.run_ip(
            f"link add eth0 up address {mac} type bridge ageing_time 0", f"address add {address}/24 dev eth0"
        )
        for other in self.cluster.hosts:
            other.namespace.connect_namespace(f"tap-{vm_id}", namespace, other.id, bridge="eth0")
            other.namespace.connect_namespace(f"up-{vm_id}", self.network, f"{vm_id}-{other.id}", bridge="network")
            other.run_local_command("port", "attach", vm_id, "--tap", f"tap-{vm_id}", "--uplink", f"up-{vm_id}")
        wait_for_bridges(namespace, self.network)
        specification = {"tenant": "shop", "policies": [f"shop.{tier}"], "mac": mac, "addresses": [address]}
        self.cluster.call_api("PUT", f"vms/{vm_id}", specification)
        self.cluster.call_api("POST", f"vms/{vm_id}/place", {"host": host.id})
        return Vm(vm_id, address, namespace, host)

    def bypass_port(self, vm: Vm) -> None:
        """Connects the VM to the network directly, so that only its peers' ports can stop it after its deletion."""
        vm.host.run_local_command("port", "detach", vm.id)
        self.network.connect_namespace(f"{vm.id}-direct", vm.namespace, "direct", bridge="eth0")
        self.network.run_ip(f"link set {vm.id}-direct master network")
        wait_for_bridges(vm.namespace, self.network)

    def connect(self, source: Vm, destination: Vm, port: int) -> Connection | None:
        with destination.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((destination.address, port))
            listener.listen()
            listener.settimeout(DELIVERY_TIMEOUT_S)
            cleanup = self.cluster.testbed.cleanup
            client = cleanup.enter_context(source.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM))
            client.settimeout(CONNECT_TIMEOUT_S)
            try:
                client.connect((destination.address, port))
            except TimeoutError:
                client.close()
                return None
            return Connection(client, cleanup.enter_context(listener.accept()[0]))

    def require_connection(self, source: Vm, destination: Vm, port: int) -> Connection:
        connection = self.connect(source, destination, port)
        if connection is None:
            raise CheckError(f"the first packet of {source.id} did not reach port {port} of {destination.id}")
        return connection

    def prepare_migration(self) -> int:
        target = next(host for host in self.cluster.hosts if host is not self.app.host)
        epoch: int = self.cluster.call_api("POST", f"vms/{self.app.id}/migration", {"target": target.id})["epoch"]
        self.app.host = target
        return epoch

    def cut_over(self, epoch: int) -> None:
        self.cluster.call_api("POST", f"vms/{self.app.id}/migration/cutover", {"epoch": epoch})


def check_revocation(application: Application, web: Vm, connection: Connection) -> None:
    deliveries = connection.list_deliveries(SILENCE_TIMEOUT_S)
    check_condition(not any(deliveries), f"a connection of the deleted {web.id} still delivers: {deliveries}")
    check_condition(application.connect(web, application.app, APP_PORT) is None, f"the deleted {web.id} can connect")


def check_web_vm_lifetime(application: Application, phase: str, delay_s: float = 0) -> None:
    """Creates a web VM and deletes it in `phase` of the app VM's migration, `delay_s` after a cutover has begun."""
    cluster = application.cluster
    epoch = application.prepare_migration() if phase == "created-while-staged" else None
    web = application.create_vm("web", cluster.hosts[application.vm_count % 2])
    connection = application.require_connection(web, application.app, APP_PORT)
    check_condition(application.connect(web, application.database, DATABASE_PORT) is None, "a web VM skips a tier")
    application.bypass_port(web)
    check_condition(connection.is_open(), "the check cannot see a path past the web VM's port")
    if phase in ("staged", "cutover"):
        epoch = application.prepare_migration()
    with ThreadPoolExecutor() as executor:
        cutover = executor.submit(application.cut_over, epoch) if epoch is not None and phase == "cutover" else None
        time.sleep(delay_s)
        cluster.call_api("DELETE", f"vms/{web.id}")
        check_revocation(application, web, connection)
        if cutover is not None:
            cutover.result()
    if epoch is not None and cutover is None:
        application.cut_over(epoch)
        check_revocation(application, web, connection)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    with open_testbed() as testbed:
        cluster = Cluster(testbed, parser.parse_args().binary)
        for _ in range(2):
            cluster.add_host()
        application = Application(cluster)
        lasting_connections = [
            application.require_connection(application.create_vm("web", cluster.hosts[0]), application.app, APP_PORT),
            application.require_connection(application.app, application.database, DATABASE_PORT),
        ]
        phases = [("idle", 0.0), ("staged", 0.0), ("created-while-staged", 0.0)]
        for phase, delay_s in phases + [("cutover", delay_ms / 1000) for delay_ms in (0, 1, 3)]:
            check_web_vm_lifetime(application, phase, delay_s)
            check_condition(all(map(Connection.is_open, lasting_connections)), "another VM's connection was cut")
            print(f"passed: {phase}" + (f" + {delay_s * 1000:.0f} ms" if phase == "cutover" else ""))


if __name__ == "__main__":
    main()
