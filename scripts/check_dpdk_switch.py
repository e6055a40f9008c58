#!/usr/bin/env python3
"""Checks uplinks that are `dpdkvhostuserclient` ports of Open vSwitch with DPDK. Needs root, and no huge pages.

Two VMs keep a TCP connection through restarts of the switch and of the agent, beside a port that is not attached.
"""

import argparse
import os
import re
import select
import signal
import socket
from pathlib import Path

from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.namespaces import JsonValue, check_condition, open_testbed, wait_until
from testbed.open_vswitch import start_dpdk_switch, unpack_packages
from testbed.traffic import STREAM_BYTES, EchoStream, RepeatingTask, transfer_stream

ECHO_PORT, DENIED_PORT, FIRST_FLOW_PORT, FLOW_COUNT = 7, 23, 20_000, 64
# Of the first and the second VM.
QUEUE_COUNTS = (1, 8)
ADDRESSES = {4: ("10.0.0.1", "10.0.0.2"), 6: ("fd00::1", "fd00::2")}
SEGMENT_BYTES = 1500
RULES = [
    create_rule("in", "ingress", "any"),
    create_rule("out", "egress", "any"),
    create_rule("closed", "egress", "udp", "deny", destination_ports=str(DENIED_PORT)),
]


class Scenario:
    def __init__(self, cluster: Cluster, has_tso: bool) -> None:
        self.cluster, self.has_tso, self.host = cluster, has_tso, cluster.add_host()
        self.guests = [cluster.testbed.create_namespace(f"vm{index}") for index in range(2)]
        setting = f"userspace-tso-enable={str(has_tso).lower()}"
        self.switch = start_dpdk_switch(self.host.namespace, "switch", [max(os.sched_getaffinity(0))], setting)
        self.switch.configure("add-br", "br0", "--", "set", "Bridge", "br0", "datapath_type=netdev")
        # The first port starts in the switch, and the second in the agent. The third is never attached.
        self.add_switch_port(2)
        self.add_switch_port(0)
        for index, guest in enumerate(self.guests):
            mac, addresses = f"52:54:00:00:00:0{index}", [ADDRESSES[4][index], ADDRESSES[6][index]]
            guest.connect_namespace("eth0", self.host.namespace, f"tap{index}")
            guest.run_ip(f"link set eth0 address {mac}")
            guest.run_ip(f"address add {addresses[0]}/24 dev eth0", f"address add {addresses[1]}/64 dev eth0")
            cluster.create_vm(f"vm{index}", self.host, RULES, mac, addresses)
            self.attach_port(index)
        self.add_switch_port(1)
        self.wait_for_ports()
        self.stream = self.open_stream()

    def get_socket_path(self, index: int) -> Path:
        return self.cluster.testbed.directory / f"vm{index}.sock"

    def add_switch_port(self, index: int) -> None:
        options = ("type=dpdkvhostuserclient", f"options:vhost-server-path={self.get_socket_path(index)}")
        self.switch.configure("add-port", "br0", f"vm{index}", "--", "set", "Interface", f"vm{index}", *options)

    def attach_port(self, index: int) -> None:
        uplink = ("--uplink-vhost-user-server", self.get_socket_path(index), "--uplink-queues", QUEUE_COUNTS[index])
        self.host.run_local_command("port", "attach", f"vm{index}", "--tap", f"tap{index}", *uplink)

    def list_ports(self) -> JsonValue:
        return self.host.run_local_command("port", "list")

    def wait_for_ports(self) -> None:
        def is_connected() -> bool:
            return all(not port["disconnections"] and not port["drop_reason"] for port in self.list_ports())

        wait_until(is_connected, "the switch has connected", timeout_s=60)
        self.guests[0].run_command("ping", "-c", 1, "-i", "0.1", "-w", 60, ADDRESSES[4][1])

    def open_stream(self) -> EchoStream:
        client, listener = (guest.create_socket(socket.AF_INET, socket.SOCK_STREAM) for guest in self.guests)
        with listener:
            listener.bind((ADDRESSES[4][1], ECHO_PORT))
            listener.listen()
            client.connect(listener.getsockname())
            server = listener.accept()[0]
        RepeatingTask(lambda: server.sendall(server.recv(100)), 0, self.cluster.testbed.cleanup)
        return EchoStream("first", client, self.cluster.testbed.cleanup)

    def check_denial(self) -> None:
        """The permitted datagram follows the denied one, in one queue and one thread of the switch."""
        sender, *receivers = (
            self.guests[index].create_socket(socket.AF_INET, socket.SOCK_DGRAM) for index in (0, 1, 1)
        )
        for receiver, port in zip(receivers, (DENIED_PORT, ECHO_PORT), strict=True):
            receiver.bind(("", port))
            sender.sendto(b"probe", (ADDRESSES[4][1], port))
        receivers[1].settimeout(30)
        receivers[1].recv(100)
        check_condition(not select.select(receivers[:1], [], [], 0.1)[0], "a denied datagram arrived")
        for item in (sender, *receivers):
            item.close()

    def read_switch_counters(self, index: int) -> dict[str, int]:
        text = self.switch.configure("get", "Interface", f"vm{index}", "statistics")
        return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", text)}

    def count_switch_frames(self, index: int) -> int:
        """Returns the frames that the switch has sent to a VM. The database's counters would be up to 5 s old."""
        text = self.switch.run_command("ovs-ofctl", "dump-ports", "br0", f"vm{index}")
        return int(re.findall(r"tx pkts=(\d+)", text)[0])

    def check_offloads(self) -> None:
        """The guests verify each checksum that the agent completes. With TSO, the switch carries whole frames."""
        for addresses in ADDRESSES.values():
            for index in (0, 1):
                previous_count = self.count_switch_frames(index)
                transfer_stream(self.guests[1 - index], self.guests[index], addresses[index])
                frame_count = self.count_switch_frames(index) - previous_count
                is_segmented = frame_count > STREAM_BYTES // SEGMENT_BYTES
                check_condition(
                    is_segmented != self.has_tso, f"the stream to {addresses[index]} took {frame_count} frames"
                )

    def check_queues(self) -> None:
        def count_active_queues() -> int:
            with self.guests[1].create_socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                sender.bind(("", FIRST_FLOW_PORT))
                for port in range(FIRST_FLOW_PORT, FIRST_FLOW_PORT + FLOW_COUNT):
                    sender.sendto(b"flow", (ADDRESSES[4][0], port))
            counters = self.read_switch_counters(1)
            return sum(counters.get(f"rx_q{index}_good_packets", 0) > 0 for index in range(QUEUE_COUNTS[1]))

        wait_until(lambda: count_active_queues() == QUEUE_COUNTS[1], "the switch has received on every queue")

    def check_takeover(self) -> None:
        def count_connections() -> int:
            return (self.host.namespace.directory / "switch.log").read_text().count("has been added on numa")

        previous_count = count_connections()
        self.host.run_local_command("local", "restart")
        self.stream.take_longest_round_trip_ms()
        check_condition(count_connections() == previous_count > 0, "the switch connected again after a takeover")

    def check_agent_restarts(self) -> None:
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            self.host.kill_agent(signal_number)
            self.switch.configure("set", "Bridge", "br0", f"external_ids:signal={signal_number}")
            self.host.start_agent()
            wait_until(lambda: self.host.try_local_command("local", "wait", "vm0").returncode == 0, "the gate is open")
            self.wait_for_ports()

    def check_switch_restart(self) -> None:
        self.switch.process.kill()
        self.switch.process.wait()
        wait_until(lambda: all(port["disconnections"] for port in self.list_ports()), "the ports report the exit")
        self.switch.start_daemon()
        self.wait_for_ports()

    def check_detachment(self) -> None:
        self.host.run_local_command("port", "detach", "vm1")
        check_condition(not self.get_socket_path(1).exists(), "a detached port has left its socket")
        self.switch.configure("set", "Bridge", "br0", "external_ids:detached=true")
        self.attach_port(1)
        self.wait_for_ports()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    binary = parser.parse_args().binary
    unpack_packages()
    for has_tso in (False, True):
        with open_testbed() as testbed:
            scenario = Scenario(Cluster(testbed, binary), has_tso)
            faults = [scenario.check_takeover, scenario.check_agent_restarts, scenario.check_detachment]
            checks = [*(() if has_tso else faults), scenario.check_switch_restart]
            for run_check in (*checks, scenario.check_offloads, scenario.check_queues, scenario.check_denial):
                run_check()
                gap_ms = scenario.stream.take_longest_round_trip_ms()
                print(f"passed with {has_tso=}: {run_check.__name__}, TCP gap {gap_ms:.0f} ms", flush=True)


if __name__ == "__main__":
    main()
