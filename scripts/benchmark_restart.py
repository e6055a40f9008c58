#!/usr/bin/env python3
"""Measures the pause in forwarding while an agent is restarted under a ping every millisecond. Needs root."""

import argparse
import os
import re
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from testbed.classbench import convert_to_box, generate_frames, load_rules
from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.filters import VM_ADDRESSES, VM_ID, VM_MAC, FilteredLink, create_agent_link, declare_every_ipv4_address
from testbed.generator import FrameGenerator
from testbed.namespaces import check_condition, open_testbed, wait_until

PING_RULE = create_rule("ping", "ingress", "icmp", icmp_type=8)
FILL_PACKETS_PER_S = 100_000


def measure_gap(link: FilteredLink, action: Callable[[], object]) -> tuple[float, int]:
    """Returns the longest time between two replies in milliseconds, and the number of lost requests."""
    command = link.client.wrap_command(["ping", "-nD", "-i0.001", "-w20", VM_ADDRESSES[4]])
    output_file = link.client.directory / "ping"
    with output_file.open("w") as output, subprocess.Popen(command, stdout=output) as ping:
        wait_until(lambda: "bytes from" in output_file.read_text(), "the first reply arrives")
        time.sleep(0.2)
        action()
        time.sleep(0.2)
        ping.send_signal(signal.SIGINT)
    replies = re.findall(r"^\[([\d.]+)\] \d+ bytes .* icmp_seq=(\d+)", output_file.read_text(), re.MULTILINE)
    times = [float(timestamp) for timestamp, _ in replies]
    check_condition(time.time() - times[-1] < 0.2, "the replies did not resume")
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
    return gap_s * 1000, max(int(number) for _, number in replies) - len(replies)


def hold_descriptors(notify_socket: socket.socket) -> None:
    """Emulates systemd's file descriptor store, except that a restarted agent is not given the descriptors."""
    stored: dict[bytes, list[int]] = {}
    while True:
        message, descriptors, _, _ = socket.recv_fds(notify_socket, 4096, 2)
        if descriptors:
            for replaced in stored.get(message, []):
                threading.Thread(target=os.close, args=(replaced,)).start()
            stored[message] = descriptors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--rules", type=Path, required=True, help="a ClassBench filter file")
    parser.add_argument("--rule-count", type=int, default=50_000)
    parser.add_argument("--connections", type=int, default=250_000)
    parser.add_argument("--idle-ports", type=int, default=0, help="the number of other VMs that have a port")
    parser.add_argument("--descriptor-store", action="store_true", help="hold the ports' sockets, as systemd does")
    parser.add_argument("--repeats", type=int, default=20)
    arguments = parser.parse_args()
    with open_testbed() as testbed:
        rules = load_rules(arguments.binary, arguments.rules, arguments.rule_count, testbed.directory)
        generator = FrameGenerator(generate_frames([convert_to_box(rule) for rule in rules], arguments.connections))
        if arguments.descriptor_store:
            os.environ["NOTIFY_SOCKET"] = str(testbed.directory / "notify")
            notify_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            notify_socket.bind(os.environ["NOTIFY_SOCKET"])
            threading.Thread(target=hold_descriptors, args=(notify_socket,), daemon=True).start()
        cluster = Cluster(testbed, arguments.binary)
        link, host = create_agent_link(cluster, [*rules, PING_RULE])
        declare_every_ipv4_address(cluster)
        # Ports are attached again in order of id, so the measured one is the last.
        for index in range(arguments.idle_ports):
            vm, tap, uplink = f"idle-{index}", f"idle-tap{index}", f"idle-uplink{index}"
            host.namespace.run_ip(f"link add {tap} up type veth peer {uplink}", f"link set {uplink} up")
            cluster.create_vm(vm, host, [PING_RULE], VM_MAC, [VM_ADDRESSES[4]])
            host.run_local_command("port", "attach", vm, "--tap", tap, "--uplink", uplink)
        sender = testbed.cleanup.enter_context(link.client.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
        sender.bind(("eth0", 0))

        def replace_agent(signal_number: int) -> None:
            host.kill_agent(signal_number)
            host.start_agent()
            time.sleep(0.5)
            # The local API answers once the ports are attached. The gate opens once its rules are indexed.
            host.run_local_command("local", "wait", VM_ID)

        actions: dict[str, Callable[[], object]] = {
            "no restart": lambda: time.sleep(0.1),
            "graceful restart": lambda: host.run_local_command("local", "restart"),
            "SIGTERM, then a start": lambda: replace_agent(signal.SIGTERM),
            "SIGKILL, then a start": lambda: replace_agent(signal.SIGKILL),
        }
        for name, action in actions.items():
            generator.send_frames(sender, FILL_PACKETS_PER_S, arguments.connections / FILL_PACKETS_PER_S)
            gaps_ms, losses = zip(*(measure_gap(link, action) for _ in range(arguments.repeats)), strict=True)
            connection_count = host.run_local_command("local", "counters", VM_ID)["connections"]
            print(f"{name}: gap {statistics.median(gaps_ms):.1f} ms median, {max(gaps_ms):.1f} ms maximum;", end=" ")
            print(f"{sum(losses)} pings lost; {connection_count} connections afterwards")


if __name__ == "__main__":
    main()
