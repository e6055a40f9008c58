#!/usr/bin/env python3
"""Takes running guests with live TCP and UDP from an unfiltered bridge, through observe mode, to enforcement.

No permitted connection may break, and the flows that are cut must be those that the flow log has reported. Needs root.
"""

import argparse
import json
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.namespaces import Namespace, check_condition, open_testbed, wait_for_bridges, wait_until

TCP, UDP = socket.IPPROTO_TCP, socket.IPPROTO_UDP
SEND_INTERVAL_S, SILENCE_TIMEOUT_S = 0.05, 2.0
RULES = [
    create_rule("https", "ingress", "tcp", destination_ports=443),
    create_rule("syslog", "ingress", "udp", destination_ports=514),
    create_rule("to-https", "egress", "tcp", destination_ports=443),
    create_rule("to-database", "egress", "tcp", destination_ports=5432),
    create_rule("to-dns", "egress", "udp", destination_ports=53),
    create_rule("no-mail", "egress", "tcp", "deny", destination_ports=25),
]
# Each has the direction, the protocol and the server's port.
PERMITTED_SERVICES = [("ingress", TCP, 443), ("ingress", UDP, 514), ("egress", TCP, 5432), ("egress", UDP, 53)]
FORBIDDEN_SERVICES = [
    ("ingress", TCP, 22),
    ("ingress", UDP, 161),
    ("egress", TCP, 25),
    ("egress", TCP, 6379),
    ("egress", UDP, 123),
]
# The protocol and both endpoints, in no order.
FlowKey = tuple[int, frozenset[tuple[str, int]]]


@dataclass(frozen=True)
class Machine:
    id: str
    address: str
    namespace: Namespace


@dataclass
class Flow:
    """The sender transmits one byte in each interval, and the receiver echoes it unless `is_one_way`."""

    key: FlowKey
    sender: socket.socket
    receiver: socket.socket
    is_permitted: bool
    is_one_way: bool
    received_bytes: int = 0
    completed_bytes: int = 0
    error: OSError | None = None

    def exchange_data(self) -> None:
        try:
            with suppress(BlockingIOError):
                self.sender.send(b"x")
            while data := read_pending_data(self.receiver):
                self.received_bytes += len(data)
                if self.is_one_way:
                    self.completed_bytes += len(data)
                else:
                    self.receiver.send(data)
            while data := read_pending_data(self.sender):
                self.received_bytes += len(data)
                self.completed_bytes += len(data)
        except OSError as error:
            self.error = error


def read_pending_data(stream: socket.socket) -> bytes:
    try:
        return stream.recv(4096)
    except BlockingIOError:
        return b""


class Cloud:
    """Each host has one bridge, which its guests' interfaces join until they are attached."""

    def __init__(self, cluster: Cluster, guest_count: int) -> None:
        self.cluster, self.flows, self.lock = cluster, list[Flow](), threading.Lock()
        network = cluster.testbed.create_namespace("network")
        network.run_ip("link add network up type bridge", "address add 10.0.0.200/24 dev network")
        self.peer = Machine("peer", "10.0.0.200", network)
        for host in cluster.hosts:
            host.namespace.run_ip("link add guests up type bridge")
            network.connect_namespace(host.id, host.namespace, "trunk", bridge="guests")
            network.run_ip(f"link set {host.id} master network")
        self.guests = [self.create_guest(index) for index in range(guest_count)]
        wait_for_bridges(network, *(host.namespace for host in cluster.hosts))

    def get_host(self, index: int) -> Host:
        return self.cluster.hosts[index % len(self.cluster.hosts)]

    def create_guest(self, index: int) -> Machine:
        guest = Machine(f"vm{index}", f"10.0.0.{index + 1}", self.cluster.testbed.create_namespace(f"vm{index}"))
        host = self.get_host(index).namespace
        guest.namespace.connect_namespace("eth0", host, f"tap{index}", bridge="guests")
        guest.namespace.run_ip(f"link set eth0 address {format_mac(index)}", f"address add {guest.address}/24 dev eth0")
        return guest

    def open_flow(
        self, client: Machine, server: Machine, protocol: int, port: int, is_permitted: bool, is_one_way: bool = False
    ) -> None:
        """In a one-way flow, only the server sends data."""
        kind, cleanup = socket.SOCK_STREAM if protocol == TCP else socket.SOCK_DGRAM, self.cluster.testbed.cleanup
        client_socket, server_socket = (
            cleanup.enter_context(machine.namespace.create_socket(socket.AF_INET, kind)) for machine in (client, server)
        )
        server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        server_socket.bind((server.address, port))
        for stream in (client_socket, server_socket):
            stream.settimeout(10)
        if protocol == TCP:
            with server_socket as listener:
                listener.listen()
                client_socket.connect((server.address, port))
                server_socket = cleanup.enter_context(listener.accept()[0])
        else:
            client_socket.connect((server.address, port))
            server_socket.connect(client_socket.getsockname())
        for stream in (client_socket, server_socket):
            stream.setblocking(False)
        key = (protocol, frozenset([client_socket.getsockname(), (server.address, port)]))
        sender, receiver = (server_socket, client_socket) if is_one_way else (client_socket, server_socket)
        with self.lock:
            self.flows.append(Flow(key, sender, receiver, is_permitted, is_one_way))

    def open_flows(self, first_forbidden_index: int) -> None:
        for index, guest in enumerate(self.guests):
            forbidden_service = FORBIDDEN_SERVICES[(first_forbidden_index + index) % len(FORBIDDEN_SERVICES)]
            for service in [*PERMITTED_SERVICES, forbidden_service]:
                direction, protocol, port = service
                client, server = (guest, self.peer) if direction == "egress" else (self.peer, guest)
                self.open_flow(client, server, protocol, port, service in PERMITTED_SERVICES)
            self.open_flow(guest, self.peer, TCP, 5432, is_permitted=True, is_one_way=True)
            self.open_flow(guest, self.guests[index - 1], TCP, 443, is_permitted=True)
            self.open_flow(guest, self.guests[index - 1], TCP, 5432, is_permitted=False)

    @contextmanager
    def run_traffic(self) -> Iterator[None]:
        stop_event = threading.Event()

        def exchange_data() -> None:
            while not stop_event.wait(SEND_INTERVAL_S):
                with self.lock:
                    for flow in self.flows:
                        flow.exchange_data()

        thread = threading.Thread(target=exchange_data)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    def attach_guest(self, index: int) -> None:
        guest, host = self.guests[index], self.get_host(index)
        identity = {"mac": format_mac(index), "addresses": [guest.address]}
        specification = {"tenant": "shop", "policies": ["shop.web"], "mode": "observe", **identity}
        self.cluster.call_api("PUT", f"vms/{guest.id}", specification)
        self.cluster.call_api("POST", f"vms/{guest.id}/place", {"host": host.id})
        host.run_local_command(
            *("port", "plug", guest.id, "--tap", f"tap{index}", "--bridge", "guests"),
            *("--adopt-connections", "10m"),
        )

    def wait_for_progress(self, flows: list[Flow], phase: str) -> None:
        """The second round cannot consist of data that was in flight before the call."""
        for _ in range(2):
            pending, deadline = [(flow, flow.completed_bytes + 2) for flow in flows], time.monotonic() + 30
            while pending := [(flow, target) for flow, target in pending if flow.completed_bytes < target]:
                check_condition(time.monotonic() < deadline, f"{phase}: stalled flows: {[f.key for f, _ in pending]}")
                time.sleep(SEND_INTERVAL_S)
        errors = [(flow.key, flow.error) for flow in flows if flow.error]
        check_condition(not errors, f"{phase}: flows have failed: {errors}")
        print(f"passed: {len(flows)} flows deliver {phase}")

    def list_silent_flows(self) -> set[FlowKey]:
        time.sleep(SILENCE_TIMEOUT_S / 2)  # The sockets' queues drain.
        with self.lock:
            counts = [flow.received_bytes for flow in self.flows]
        time.sleep(SILENCE_TIMEOUT_S)
        return {flow.key for flow, count in zip(self.flows, counts, strict=True) if flow.received_bytes == count}


def format_mac(index: int) -> str:
    return f"52:54:00:00:00:{index + 1:02x}"


def read_reported_flows(log_files: list[Path]) -> set[FlowKey]:
    # The last line may be incomplete.
    records = [json.loads(line) for path in log_files for line in path.read_text().split("\n")[:-1]]
    check_condition(all(record["event"] != "lost" for record in records), "the flow log has lost records")
    return {
        (record["protocol"], frozenset((record[end], record[f"{end}_port"]) for end in ("source", "destination")))
        for record in records
        if record["verdict"] == "would_drop" and record["protocol"] in (TCP, UDP)
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--guests", type=int, default=20, help="the number of guests, from 2 to 199")
    options = parser.parse_args()
    with open_testbed() as testbed:
        cluster, log_files = (
            Cluster(testbed, options.binary),
            [testbed.directory / f"flows-{i}.jsonl" for i in range(2)],
        )
        for path in log_files:
            cluster.add_host("env", f"EPOCHWALL_FLOW_LOG_FILE={path}")
        cluster.call_api("PUT", "policies/shop.web", {"rules": RULES})
        cloud = Cloud(cluster, options.guests)
        cloud.open_flows(first_forbidden_index=0)
        with cloud.run_traffic():
            cloud.wait_for_progress(cloud.flows, "without a filter")
            for index in range(options.guests):
                cloud.attach_guest(index)
            cloud.open_flows(first_forbidden_index=1)
            cloud.wait_for_progress(cloud.flows, "in observe mode")
            forbidden_keys = {flow.key for flow in cloud.flows if not flow.is_permitted}
            wait_until(lambda: read_reported_flows(log_files) >= forbidden_keys, "each forbidden flow is reported")
            for guest in cloud.guests:
                cluster.call_api("PATCH", f"vms/{guest.id}", {"mode": "enforce"})
            cloud.wait_for_progress([flow for flow in cloud.flows if flow.is_permitted], "under enforcement")
            cut_keys, reported_keys = cloud.list_silent_flows(), read_reported_flows(log_files)
        check_condition(cut_keys <= reported_keys, f"cut, but not reported: {cut_keys - reported_keys}")
        check_condition(reported_keys <= cut_keys, f"reported, but not cut: {reported_keys - cut_keys}")
        print(f"passed: the {len(cut_keys)} flows that are cut are those that the flow log reported")


if __name__ == "__main__":
    main()
