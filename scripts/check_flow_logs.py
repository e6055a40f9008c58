#!/usr/bin/env python3
"""Checks the flow log on a real port: against two IPFIX collectors, through a reload, and on a full disk.

Needs root, `nfcapd` and `nfdump` from Debian's nfdump, and `ipfixDump` from its libfixbuf-tools.
"""

import argparse
import json
import re
import socket
import subprocess
from collections import Counter
from pathlib import Path

from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.namespaces import JsonValue, check_condition, open_testbed, wait_until

MAC, GUEST_ADDRESSES, PEER_ADDRESSES = "52:54:00:00:00:05", ["10.0.0.5", "fd00::5"], ["10.0.0.9", "fd00::9"]
EARLY_PORT, WEB_PORT, DENIED_PORT = 5000, 8080, 2323
EXPORT_PORT, COLLECTOR_PORT = 4739, 4740
DISK_BYTES = 256 << 10
FLOOD_FLOW_COUNT = 2000
FIREWALL_EVENTS = {("allow", "new"): 1, ("drop", "new"): 3, ("allow", "existing"): 5}


class Scenario:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.cleanup = cluster, cluster.testbed.cleanup
        self.disk = cluster.testbed.directory / "disk"
        self.disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", self.disk], check=True)
        self.cleanup.callback(subprocess.run, ["umount", "--lazy", str(self.disk)], check=False)
        self.log_path = self.disk / "flows.jsonl"
        variables = [f"EPOCHWALL_FLOW_LOG_FILE={self.log_path}", f"EPOCHWALL_IPFIX_COLLECTOR=127.0.0.1:{EXPORT_PORT}"]
        self.host = cluster.add_host("env", *variables)
        self.exports = self.cleanup.enter_context(self.host.namespace.create_socket(socket.AF_INET, socket.SOCK_DGRAM))
        self.exports.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        self.exports.bind(("127.0.0.1", EXPORT_PORT))
        self.guest, self.peer = (cluster.testbed.create_namespace(name) for name in ("guest", "peer"))
        for name, namespace, addresses in [("tap", self.guest, GUEST_ADDRESSES), ("uplink", self.peer, PEER_ADDRESSES)]:
            self.host.namespace.connect_namespace(name, namespace, "eth0")
            namespace.run_ip(f"address add {addresses[0]}/24 dev eth0", f"address add {addresses[1]}/64 dev eth0 nodad")
        self.guest.run_ip(f"link set eth0 address {MAC}")
        self.set_rules(is_early_logged=False)
        specification = {"tenant": "acme", "policies": ["acme.web"], "mac": MAC, "addresses": GUEST_ADDRESSES}
        cluster.call_api("PUT", "vms/web-1", specification)
        cluster.call_api("POST", "vms/web-1/place", {"host": self.host.id})
        self.host.run_local_command("port", "attach", "web-1", "--tap", "tap", "--uplink", "uplink")

    def set_rules(self, is_early_logged: bool) -> None:
        rules = [
            create_rule("early", "ingress", "tcp", destination_ports=EARLY_PORT, log=is_early_logged),
            create_rule("web", "ingress", "tcp", destination_ports=WEB_PORT, log=True, description='"}\n{"a'),
            create_rule("denied", "ingress", "udp", "deny", destination_ports=DENIED_PORT, log=True),
        ]
        self.cluster.call_api("PUT", "policies/acme.web", {"rules": rules})

    def open_connection(self, address: str, port: int) -> tuple[socket.socket, socket.socket]:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with self.guest.create_socket(family, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((address, port))
            listener.listen()
            client = self.cleanup.enter_context(self.peer.create_socket(family, socket.SOCK_STREAM))
            client.settimeout(10)
            client.connect((address, port))
            server = self.cleanup.enter_context(listener.accept()[0])
        server.settimeout(10)
        exchange_data(client, server)
        return client, server

    def send_denied_flows(self, first_port: int, count: int) -> None:
        for port in range(first_port, first_port + count):
            with self.peer.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                sender.bind(("", port))
                sender.sendto(b"", (GUEST_ADDRESSES[0], DENIED_PORT))

    def wait_for_records(self, count: int) -> list[JsonValue]:
        wait_until(lambda: self.log_path.read_text().count("\n") >= count, f"the log has {count} records")
        records = [json.loads(line) for line in self.log_path.read_text().splitlines()]
        check_condition(len(records) == count, f"expected {count} records: {records[-5:]}")
        return records

    def receive_messages(self) -> list[bytes]:
        self.exports.settimeout(1)
        messages = []
        try:
            while True:
                messages.append(self.exports.recv(65536))
        except TimeoutError:
            return messages


def exchange_data(client: socket.socket, server: socket.socket) -> None:
    for sender, receiver in [(client, server), (server, client)] * 20:
        sender.sendall(b"x")
        check_condition(receiver.recv(1) == b"x", "a permitted connection is cut")


def list_flows(records: list[JsonValue]) -> list[tuple[str, str, int, str]]:
    return [(record["event"], record["verdict"], record["destination_port"], record["rule"]) for record in records]


def check_records(scenario: Scenario) -> list[JsonValue]:
    early_connection = scenario.open_connection(GUEST_ADDRESSES[0], EARLY_PORT)
    for address in GUEST_ADDRESSES:
        scenario.open_connection(address, WEB_PORT)
    scenario.send_denied_flows(1000, 1)
    scenario.set_rules(is_early_logged=True)
    exchange_data(*early_connection)
    records = scenario.wait_for_records(4)
    expected = [("new", "allow", WEB_PORT, "web")] * 2 + [("new", "drop", DENIED_PORT, "denied")]
    expected.append(("existing", "allow", EARLY_PORT, "early"))
    check_condition(list_flows(records) == expected, f"unexpected records: {records}")
    cache = scenario.host.run_local_command("port", "list")[0]["flow_cache"]
    check_condition(not cache["is_used"] or cache["forwarded"] > 100, f"the kernel forwarded too little: {cache}")
    print(f"passed: records, with {cache['forwarded']} frames forwarded by the kernel")
    return records


def check_full_disk(scenario: Scenario, earlier_count: int) -> list[JsonValue]:
    scenario.send_denied_flows(2000, FLOOD_FLOW_COUNT)
    wait_until(lambda: scenario.log_path.stat().st_size > DISK_BYTES - 8192, "the disk is full")
    scenario.set_rules(is_early_logged=False)
    scenario.open_connection(GUEST_ADDRESSES[0], WEB_PORT)
    subprocess.run(["mount", "-o", "remount,size=16m", scenario.disk], check=True)
    records = scenario.wait_for_records(earlier_count + FLOOD_FLOW_COUNT + 1)
    sequences = [record["sequence"] for record in records]
    check_condition(sequences == list(range(1, len(records) + 1)), "a record is missing or repeated")
    print("passed: a full disk delays no change or connection, and loses no record")
    return records


def check_reload(scenario: Scenario, earlier_count: int) -> None:
    scenario.host.run_local_command("local", "restart")
    flows = list_flows(scenario.wait_for_records(earlier_count + 3)[earlier_count:])
    check_condition(flows == [("existing", "allow", WEB_PORT, "web")] * 3, f"after a reload: {flows}")
    print("passed: a reload reports no connection as new")


def check_nfdump(scenario: Scenario, messages: list[bytes], records: list[JsonValue]) -> None:
    directory, namespace = scenario.cluster.testbed.directory / "nfcapd", scenario.host.namespace
    directory.mkdir()
    command = ["nfcapd", "-b", "127.0.0.1", "-p", str(COLLECTOR_PORT), "-w", str(directory)]
    collector = namespace.start_process("nfcapd", *command)

    def is_collector_idle() -> bool:
        sockets = namespace.run_command("ss", "--udp", "--listening", "--no-header", f"sport = :{COLLECTOR_PORT}")
        return sockets.split()[1:2] == ["0"]

    for index, message in enumerate(messages):
        if index % 32 == 0:
            wait_until(is_collector_idle, "nfcapd is idle")
        scenario.exports.sendto(message, ("127.0.0.1", COLLECTOR_PORT))
    wait_until(is_collector_idle, "nfcapd is idle")
    collector.terminate()
    collector.wait()
    output = namespace.run_command("nfdump", "-R", directory, "-q", "-N", "-6", "-o", "fmt:%pr %sa %sp %da %dp")
    keys = ["protocol", "source", "source_port", "destination", "destination_port"]
    expected = Counter(tuple(str(record[key]) for key in keys) for record in records)
    actual = Counter(tuple(line.split()) for line in output.splitlines())
    check_condition(actual == expected, f"nfdump differs: {list((actual - expected) + (expected - actual))[:5]}")
    print(f"passed: nfcapd has collected the {len(records)} flows")


def check_fixbuf(path: Path, messages: list[bytes], records: list[JsonValue]) -> None:
    path.write_bytes(b"".join(messages))
    result = subprocess.run(["ipfixDump", "--in", path, "--data"], capture_output=True, text=True, check=True)
    check_condition(result.stderr == "", f"ipfixDump warns: {result.stderr}")
    blocks = result.stdout.split("--- data record")[1:]
    check_condition(len(blocks) == len(records), f"ipfixDump has read {len(blocks)} of {len(records)} records")
    for block, record in zip(blocks, records, strict=True):
        fields = dict(re.findall(r"\(\d+\) +(\w+) : (?:\(len: \d+\) ?)?(.*)", block))
        expected = {
            "sourceTransportPort": record["source_port"],
            "flowDirection": 0,
            "firewallEvent": FIREWALL_EVENTS[record["verdict"], record["event"]],
            "newConnectionDeltaCount": int(record["event"] == "new"),
            "observationPointId": record["epoch"],
            "selectorId": record["version"],
            "userName": "acme",
            "virtualStationName": "web-1",
            "virtualStationInterfaceName": "",
            "selectorName": f"acme.web/{record['rule']}",
        }
        is_equal = all(fields.get(name) == str(value) for name, value in expected.items())
        check_condition(is_equal, f"ipfixDump has read {fields}; expected {expected}")
    print("passed: libfixbuf decodes each field as its JSON line has it")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    with open_testbed() as testbed:
        scenario = Scenario(Cluster(testbed, parser.parse_args().binary))
        records = check_full_disk(scenario, len(check_records(scenario)))
        messages = scenario.receive_messages()
        check_nfdump(scenario, messages, records)
        check_fixbuf(testbed.directory / "flows.ipfix", messages, records)
        check_reload(scenario, len(records))


if __name__ == "__main__":
    main()
