#!/usr/bin/env python3
"""Runs ping, curl, iperf3 and fragmented UDP through an agent and through equivalent nftables rules. Needs root.

Each case must give the result that the rules call for, through both filters, on IPv4 and IPv6.
"""

import argparse
import json
import os
import socket
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.filters import (
    CLIENT_ADDRESSES,
    VM_ADDRESSES,
    FilteredLink,
    create_agent_link,
    create_bridge_link,
    translate_rules,
)
from testbed.namespaces import Namespace, check_condition, open_testbed, wait_until

RULES = [
    create_rule("ping", "ingress", "icmp", icmp_type=8),
    create_rule("ping6", "ingress", "icmpv6", icmp_type=128),
    create_rule("web", "ingress", "tcp", destination_ports="8000-8002"),
    create_rule("tie", "ingress", "tcp", "deny", destination_ports="8001"),
    create_rule("ipv4-only", "ingress", "tcp", "deny", source="0.0.0.0/0", destination_ports="8002", priority=1),
    create_rule("iperf", "ingress", "tcp", destination_ports="5201-5202"),
    create_rule("udp", "ingress", "udp", destination_ports="6000-6002"),
    create_rule("web-out", "egress", "tcp", destination_ports="8003"),
    create_rule("udp-out", "egress", "udp", destination="fd00::/64", destination_ports="6003"),
]
HTTP_PORTS, IPERF_PORTS = range(8000, 8004), range(5201, 5204)
DOWNLOAD_BYTES = 4 << 20
FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}
# Takes the initiating namespace, the answering namespace and the latter's address. Returns whether the exchange worked.
Exchange = Callable[[Namespace, Namespace, str], bool]


def run_ping(size: int, sender: Namespace, _: Namespace, address: str) -> bool:
    return sender.try_command("ping", "-c2", "-i0.2", "-W2", f"-s{size}", address).returncode == 0


def run_curl(port: int, sender: Namespace, _: Namespace, address: str) -> bool:
    url = f"http://{f'[{address}]' if ':' in address else address}:{port}/download"
    options = ("--noproxy", "*", "--silent", "--connect-timeout", "2", "--max-time", "20", "--output", os.devnull)
    return sender.try_command("curl", *options, "--write-out", "%{size_download}", url).stdout == str(DOWNLOAD_BYTES)


def run_iperf(port: int, options: str, sender: Namespace, _: Namespace, address: str) -> bool:
    result = sender.try_command(
        "iperf3", "-Jt1", "--connect-timeout=2000", f"-p{port}", f"-c{address}", *options.split()
    )
    return bool(json.loads(result.stdout)["end"].get("sum_received", {}).get("bytes", 0) > DOWNLOAD_BYTES)


def exchange_datagram(port: int, size: int, sender: Namespace, receiver: Namespace, address: str) -> bool:
    family, payload = FAMILIES[6 if ":" in address else 4], os.urandom(size)
    with (
        sender.create_socket(family, socket.SOCK_DGRAM) as client,
        receiver.create_socket(family, socket.SOCK_DGRAM) as server,
    ):
        server.bind((address, port))
        client.settimeout(2)
        server.settimeout(2)
        client.sendto(payload, (address, port))
        try:
            request, origin = server.recvfrom(size)
        except TimeoutError:
            return False
        server.sendto(request, origin)
        return client.recv(size) == payload


def receive_port_unreachable(port: int, sender: Namespace, _: Namespace, address: str) -> bool:
    with sender.create_socket(FAMILIES[6 if ":" in address else 4], socket.SOCK_DGRAM) as client:
        client.settimeout(2)
        client.connect((address, port))
        client.send(b"to a closed port")
        try:
            client.recv(1)
        except (ConnectionRefusedError, TimeoutError) as error:
            return isinstance(error, ConnectionRefusedError)
        return False


# Name, direction, exchange, and the IP versions on which it must work.
CASES: list[tuple[str, str, Exchange, set[int]]] = [
    ("ping", "ingress", partial(run_ping, 56), {4, 6}),
    ("fragmented ping", "ingress", partial(run_ping, 9000), {4, 6}),
    ("ping without a rule", "egress", partial(run_ping, 56), set()),
    ("curl", "ingress", partial(run_curl, 8000), {4, 6}),
    ("curl, deny wins a tie", "ingress", partial(run_curl, 8001), set()),
    ("curl, 0.0.0.0/0 denied", "ingress", partial(run_curl, 8002), {6}),
    ("curl without a rule", "ingress", partial(run_curl, 8003), set()),
    ("curl", "egress", partial(run_curl, 8003), {4, 6}),
    ("curl without a rule", "egress", partial(run_curl, 8000), set()),
    ("iperf3", "ingress", partial(run_iperf, 5201, ""), {4, 6}),
    ("iperf3 reversed", "ingress", partial(run_iperf, 5202, "--reverse"), {4, 6}),
    ("iperf3 without a rule", "ingress", partial(run_iperf, 5203, ""), set()),
    ("UDP", "ingress", partial(exchange_datagram, 6000, 100), {4, 6}),
    ("fragmented UDP", "ingress", partial(exchange_datagram, 6001, 20_000), {4, 6}),
    ("fragmented UDP without a rule", "ingress", partial(exchange_datagram, 6003, 20_000), set()),
    ("fragmented UDP, fd00::/64 allowed", "egress", partial(exchange_datagram, 6003, 20_000), {6}),
    ("related ICMP error", "ingress", partial(receive_port_unreachable, 6002), {4, 6}),
    ("ICMP error without a rule", "ingress", partial(receive_port_unreachable, 6004), set()),
]


def start_servers(namespace: Namespace) -> None:
    for port in HTTP_PORTS:
        command = (sys.executable, "-m", "http.server", "--bind", "::", "--directory", namespace.directory, port)
        namespace.start_process("http", *command)
    for port in IPERF_PORTS:
        namespace.start_process("iperf", "iperf3", "--server", "--port", port)
    server_count = len(HTTP_PORTS) + len(IPERF_PORTS)
    wait_until(lambda: len(namespace.run_command("ss", "-Hlnt").splitlines()) == server_count, "the servers listen")


def run_case(link: FilteredLink, version: int, case: tuple[str, str, Exchange, set[int]]) -> bool:
    _, direction, exchange, _ = case
    if direction == "ingress":
        return exchange(link.client, link.vm, VM_ADDRESSES[version])
    return exchange(link.vm, link.client, CLIENT_ADDRESSES[version])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    with open_testbed() as testbed, ThreadPoolExecutor(len(CASES)) as executor:
        (testbed.directory / "download").write_bytes(os.urandom(DOWNLOAD_BYTES))
        links = {
            "epochwall": create_agent_link(Cluster(testbed, parser.parse_args().binary), RULES)[0],
            "nftables": create_bridge_link(testbed, "nftables", translate_rules(RULES)),
            # Shows that each blocked case is blocked by the filter, and not by the testbed.
            "bridge": create_bridge_link(testbed, "bridge"),
        }
        list(executor.map(start_servers, [end for link in links.values() for end in (link.client, link.vm)]))
        mismatch_count = 0
        print(f"{'case':50}{'expected':10}" + "".join(f"{name:10}" for name in links))
        for version in FAMILIES:
            results = [list(executor.map(partial(run_case, link, version), CASES)) for link in links.values()]
            for (name, direction, _, versions), *outcomes in zip(CASES, *results, strict=True):
                is_allowed = version in versions
                mismatch_count += outcomes != [is_allowed, is_allowed, True]
                cells = "".join(f"{'works' if outcome else 'blocked':10}" for outcome in (is_allowed, *outcomes))
                print(f"{f'IPv{version} {direction} {name}':50}{cells}")
        check_condition(mismatch_count == 0, f"{mismatch_count} cases differ from their expected results")
        print(f"passed: {len(CASES) * len(FAMILIES)} cases")


if __name__ == "__main__":
    main()
