#!/usr/bin/env python3
"""Live-migrates a QEMU guest between two agents in network namespaces. Needs root.

The guest has two NICs on networks of their own, one with a TAP and one with vhost-user. Throughout, inbound and
outbound TCP connections must survive on both, no probe to a denied port may reach the guest, and revoking a rule must
cut its connection by the acknowledgement. Then the migration is interrupted in several ways, and the agent restarted.
"""

import argparse
import ipaddress
import json
import signal
import socket
import statistics
import subprocess
import time
from pathlib import Path

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.frames import TCP, UDP, build_frame
from testbed.guest_image import GuestImage, build_guest_image
from testbed.namespaces import Argument, Testbed, check_condition, open_testbed, wait_until
from testbed.qemu import Guest, Qemu
from testbed.traffic import EchoStream, RepeatingTask, receive_exactly

VM, GUEST_MAC = "guest", "52:54:00:00:00:05"
GUEST_IPV4, GUEST_IPV6, CLIENT_IPV4, CLIENT_IPV6 = "10.0.0.5", "fd00::5", "10.0.0.1", "fd00::1"
SECOND_NIC, SECOND_MAC, SECOND_GUEST_IPV4, SECOND_CLIENT_IPV4 = "second", "52:54:00:00:01:05", "10.1.0.5", "10.1.0.1"
ECHO_PORT, REVOKED_PORT, STATISTICS_PORT, DENIED_PORT, OUTBOUND_PORT = 7, 8, 9, 23, 9000
# Larger than the MTU, so that both directions use segmentation offload.
OFFLOADED_MESSAGE_SIZE = 32 << 10
PROBE_MARKER = b"probe to a denied port"
REVOCABLE_RULE = create_rule("revocable", "ingress", "tcp", destination_ports=str(REVOKED_PORT))
# Each direction is allowed alone, so the other direction of each connection depends on the connection table.
RULES = [
    create_rule("inbound", "ingress", "tcp", destination_ports=str(ECHO_PORT)),
    create_rule("outbound", "egress", "tcp", destination_ports=str(OUTBOUND_PORT)),
    create_rule("statistics", "ingress", "tcp", destination_ports=str(STATISTICS_PORT)),
    REVOCABLE_RULE,
]
SLOW_COPY_BYTES_PER_S, FAST_COPY_BYTES_PER_S = 1 << 20, 1 << 30
# A repeat needs this after a copy that ended without a driver.
RUN_STATE_OPTION = ("--run-state", "running")
DOWNTIME_LIMIT_MS = 30


def get_socket_path(host: Host) -> Path:
    return host.namespace.directory / f"{host.id}.vhost"


def attach_second_nic(host: Host, socket_path: Path) -> None:
    sides: list[Argument] = ["--vhost-user", socket_path, "--uplink", "uplink2"]
    host.run_local_command("port", "attach", VM, "--nic", SECOND_NIC, *sides)


class Scenario:
    def __init__(self, testbed: Testbed, cluster: Cluster, image: GuestImage, accelerator: str) -> None:
        self.testbed, self.cluster = testbed, cluster
        self.switch, self.client = testbed.create_namespace("switch"), testbed.create_namespace("client")
        for bridge, interface in (("bridge", "eth0"), ("second", "eth1")):
            self.switch.run_ip(f"link add {bridge} up type bridge mcast_snooping 0")
            self.client.connect_namespace(interface, self.switch, f"client-{interface}", bridge=bridge)
        self.client.run_ip(f"address add {SECOND_CLIENT_IPV4}/24 dev eth1")
        self.client.run_ip(f"address add {CLIENT_IPV4}/24 dev eth0", f"address add {CLIENT_IPV6}/64 dev eth0")
        self.source, self.target = self.add_host(), self.add_host()
        self.probes = self.start_probes()
        cluster.create_vm(VM, self.source, RULES, GUEST_MAC, [GUEST_IPV4, GUEST_IPV6])
        second_nic = {"id": SECOND_NIC, "mac": SECOND_MAC, "addresses": [SECOND_GUEST_IPV4]}
        cluster.call_api("PATCH", f"vms/{VM}", {"additional_nics": [second_nic]})
        variables: dict[str, str | int] = {
            "ipv4": f"{GUEST_IPV4}/24",
            "ipv6": f"{GUEST_IPV6}/64",
            "echo_ports": f"{ECHO_PORT},{REVOKED_PORT},{DENIED_PORT}",
            "second_ipv4": f"{SECOND_GUEST_IPV4}/24",
            "statistics_port": STATISTICS_PORT,
            "peers": f"{CLIENT_IPV4},{SECOND_CLIENT_IPV4}",
            "peer_port": OUTBOUND_PORT,
        }
        self.guest, self.copies = Guest(image, (GUEST_MAC, SECOND_MAC), variables, accelerator), list[Qemu]()
        self.running_copy = self.start_copy(self.source)
        self.running_copy.wait_for_boot()
        self.streams = [
            EchoStream("outbound", self.accept_guest(CLIENT_IPV4), testbed.cleanup),
            EchoStream("outbound vhost-user", self.accept_guest(SECOND_CLIENT_IPV4), testbed.cleanup),
            EchoStream(
                "inbound vhost-user",
                self.connect_to_guest(SECOND_GUEST_IPV4, ECHO_PORT),
                testbed.cleanup,
                OFFLOADED_MESSAGE_SIZE,
            ),
            EchoStream("inbound IPv4", self.connect_to_guest(GUEST_IPV4, ECHO_PORT), testbed.cleanup),
            EchoStream("inbound IPv6", self.connect_to_guest(GUEST_IPV6, ECHO_PORT), testbed.cleanup),
        ]
        self.revocable_connection = self.connect_to_guest(GUEST_IPV4, REVOKED_PORT)
        self.check_guest()

    def add_host(self) -> Host:
        host = self.cluster.add_host()
        host.namespace.connect_namespace("uplink", self.switch, host.id, bridge="bridge")
        host.namespace.run_ip("tuntap add tap0 mode tap vnet_hdr", "link set tap0 up")
        host.run_local_command("port", "attach", VM, "--tap", "tap0", "--uplink", "uplink")
        host.namespace.connect_namespace("uplink2", self.switch, f"{host.id}-second", bridge="second")
        attach_second_nic(host, get_socket_path(host))
        return host

    def start_copy(self, host: Host) -> Qemu:
        name, path = f"qemu-{len(self.copies)}", get_socket_path(host)
        self.copies.append(self.guest.start_copy(host.namespace, "tap0", path, name, is_incoming=bool(self.copies)))
        return self.copies[-1]

    def start_probes(self) -> RepeatingTask:
        """Sends probes to both hosts directly, whichever of them the switch has learned."""
        probes = []
        for suffix, mac, client, guest in (
            ("", GUEST_MAC, CLIENT_IPV4, GUEST_IPV4),
            ("-second", SECOND_MAC, SECOND_CLIENT_IPV4, SECOND_GUEST_IPV4),
        ):
            addresses = (int(ipaddress.ip_address(client)), int(ipaddress.ip_address(guest)))
            frames = [build_frame(mac, addresses, (4000, DENIED_PORT), kind, PROBE_MARKER) for kind in (TCP, UDP)]
            probes += [(frame, host.id + suffix) for frame in frames for host in self.cluster.hosts]
        sender = self.switch.create_socket(socket.AF_PACKET, socket.SOCK_RAW)

        def send_probes() -> None:
            for frame, interface in probes:
                sender.sendto(frame, (interface, 0))

        return RepeatingTask(send_probes, 0.001, self.testbed.cleanup)

    def accept_guest(self, address: str) -> socket.socket:
        with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.bind((address, OUTBOUND_PORT))
            listener.listen()
            listener.settimeout(30)
            return listener.accept()[0]

    def connect_to_guest(self, address: str, port: int) -> socket.socket:
        connection = self.client.create_socket(
            socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_STREAM
        )
        connection.settimeout(30)
        connection.connect((address, port))
        return connection

    def has_guest_received(self, marker: bytes) -> bool:
        return any(marker in copy.capture_file.read_bytes() for copy in self.copies)

    def count_received_udp_probes(self) -> int:
        """Asks the guest's kernel, because QEMU cannot capture the frames of a vhost-user NIC."""
        with self.connect_to_guest(GUEST_IPV4, STATISTICS_PORT) as connection, connection.makefile() as lines:
            names, values = (line.split() for line in lines if line.startswith("Udp:"))
        return int(values[names.index("NoPorts")])

    def check_guest(self) -> float:
        """Checks that the guest runs and forwards on `source` alone. Returns the longest round trip in ms."""
        running_copies = [copy for copy in self.copies if copy.get_run_state() == "running"]
        check_condition(running_copies == [self.running_copy], f"the running copies are {running_copies}")
        for host in self.cluster.hosts:
            is_open = any(gate["is_open"] for gate in host.run_local_command("local", "status")["gates"])
            check_condition(is_open == (host is self.source), f"the gate on {host.id} has is_open={is_open}")
        check_condition(self.cluster.call_api("GET", f"vms/{VM}")["migration"] is None, "a migration is still open")
        self.probes.wait_for_progress("probes are sent")
        check_condition(not self.has_guest_received(PROBE_MARKER), "a probe to the denied port reached the guest")
        check_condition(self.count_received_udp_probes() == 0, "the guest has counted a probe to the denied port")
        return max(stream.take_longest_round_trip_ms() for stream in self.streams)

    def check_revocation(self) -> None:
        marker = f"sent after revocation {len(self.copies)}.".encode()
        self.cluster.call_api("PATCH", f"policies/{VM}", {"remove": [REVOCABLE_RULE["id"]]})
        self.revocable_connection.sendall(marker)
        time.sleep(0.3)
        check_condition(not self.has_guest_received(marker), "a revoked connection reached the guest")
        self.cluster.call_api("PATCH", f"policies/{VM}", {"add": [REVOCABLE_RULE]})
        check_condition(receive_exactly(self.revocable_connection, len(marker)) == marker, "the echo differs")
        check_condition(self.has_guest_received(marker), "the capture misses a frame that the guest echoed")

    def check_probes_are_detectable(self) -> None:
        rule = create_rule("probes", "ingress", "udp", destination_ports=str(DENIED_PORT))
        self.cluster.call_api("PATCH", f"policies/{VM}", {"add": [{**rule, "destination": SECOND_GUEST_IPV4}]})
        wait_until(lambda: self.count_received_udp_probes() > 0, "an allowed probe reaches the second NIC")
        self.cluster.call_api("PATCH", f"policies/{VM}", {"remove": [rule["id"]], "add": [rule]})
        wait_until(lambda: self.has_guest_received(PROBE_MARKER), "an allowed probe reaches the guest")

    def get_migration_arguments(self, copy: Qemu) -> list[Argument]:
        return [
            *("vm", "migrate", VM, "--to", self.target.id, "--migration-uri", f"tcp:{self.target.address}:4444"),
            *("--source-qmp", self.running_copy.driver_socket, "--target-qmp", copy.driver_socket),
            *("--source-agent", self.source.agent_socket, "--target-agent", self.target.agent_socket),
        ]

    def set_copy_rate(self, bytes_per_s: int) -> None:
        parameters = {"max-bandwidth": bytes_per_s, "downtime-limit": DOWNTIME_LIMIT_MS}
        self.running_copy.execute_command("migrate-set-parameters", parameters)

    def migrate_guest(self, copy: Qemu, *options: str) -> int:
        """Returns the driver's switchover time in microseconds."""
        self.set_copy_rate(FAST_COPY_BYTES_PER_S)
        command = self.cluster.get_client_command(*self.get_migration_arguments(copy), *options)
        report = json.loads(self.cluster.control.run_command(*command))
        self.running_copy.process.wait(30)
        self.running_copy, self.source, self.target = copy, self.target, self.source
        return int(report["switchover_us"])

    def start_slow_migration(self) -> tuple[Qemu, subprocess.Popen[bytes]]:
        """Returns the target and the driver once the copy is under way."""
        copy = self.start_copy(self.target)
        self.set_copy_rate(SLOW_COPY_BYTES_PER_S)
        driver = self.cluster.start_client(*self.get_migration_arguments(copy))
        wait_until(lambda: copy.execute_command("query-migrate").get("status") == "active", "the copy is under way")
        return copy, driver

    def finish_slow_migration(self, copy: Qemu, driver: subprocess.Popen[bytes]) -> None:
        check_condition(driver.wait(60) == 0, "the driver failed")
        self.running_copy.process.wait(30)
        self.running_copy, self.source, self.target = copy, self.target, self.source

    def cancel_migration(self) -> None:
        copy, driver = self.start_slow_migration()
        driver.send_signal(signal.SIGINT)
        check_condition(driver.wait(60) != 0, "a cancelled migration succeeded")
        copy.process.wait(30)

    def kill_target(self) -> None:
        copy, driver = self.start_slow_migration()
        copy.process.kill()
        check_condition(driver.wait(60) != 0, "a migration without a target succeeded")

    def migrate_to_host_without_port(self) -> None:
        copy = self.start_copy(self.target)
        self.target.run_local_command("port", "detach", VM, "--nic", SECOND_NIC)
        result = self.cluster.control.try_command(*self.cluster.get_client_command(*self.get_migration_arguments(copy)))
        check_condition("nothing was changed: VM guest has no port" in result.stderr, f"expected a refusal: {result}")
        attach_second_nic(self.target, get_socket_path(self.target))
        self.migrate_guest(copy)

    def kill_driver_until_copy_ends(self) -> Qemu:
        copy, driver = self.start_slow_migration()
        driver.kill()
        self.set_copy_rate(FAST_COPY_BYTES_PER_S)
        wait_until(lambda: self.running_copy.get_run_state() == "postmigrate", "the copy has ended")
        return copy

    def kill_driver_and_rerun(self) -> None:
        self.migrate_guest(self.kill_driver_until_copy_ends(), *RUN_STATE_OPTION)

    def kill_driver_and_roll_back(self) -> None:
        copy = self.kill_driver_until_copy_ends()
        driver = self.cluster.start_client(*self.get_migration_arguments(copy), "--roll-back", *RUN_STATE_OPTION)
        check_condition(driver.wait(60) == 0, "the rollback failed")
        copy.process.wait(30)

    def kill_source_agent_during_copy(self) -> None:
        """The target has the connections from the staging, and the store opens its gate."""
        copy, driver = self.start_slow_migration()
        self.source.kill_agent()
        self.source.start_agent()
        self.set_copy_rate(FAST_COPY_BYTES_PER_S)
        self.finish_slow_migration(copy, driver)

    def kill_driver_and_target_after_release(self) -> None:
        copy = self.kill_driver_until_copy_ends()
        epoch = self.cluster.call_api("GET", f"vms/{VM}")["migration"]["epoch"]
        self.source.run_local_command("local", "release", VM, "--epoch", epoch)
        self.target.run_local_command("local", "wait", VM, "--epoch", epoch)
        copy.process.kill()
        driver = self.cluster.start_client(*self.get_migration_arguments(copy), *RUN_STATE_OPTION)
        check_condition(driver.wait(60) != 0, "a migration without a target succeeded")

    def pause_store_during_copy(self) -> None:
        copy, driver = self.start_slow_migration()
        self.cluster.store_process.send_signal(signal.SIGSTOP)
        self.set_copy_rate(FAST_COPY_BYTES_PER_S)
        wait_until(lambda: copy.get_run_state() == "running", "the target runs without the store")
        self.cluster.store_process.send_signal(signal.SIGCONT)
        self.finish_slow_migration(copy, driver)

    def restart_agent(self) -> None:
        self.source.run_local_command("local", "restart")

    def restart_source_agent_during_copy(self) -> None:
        copy, driver = self.start_slow_migration()
        self.restart_agent()
        self.set_copy_rate(FAST_COPY_BYTES_PER_S)
        self.finish_slow_migration(copy, driver)

    def check_agent_crash(self) -> None:
        """A dead agent forwards nothing, and the next process has the ports and the connections."""
        self.source.kill_agent()
        self.revocable_connection.sendall(b"sent without an agent")
        time.sleep(0.3)
        check_condition(not self.has_guest_received(b"sent without an agent"), "a dead agent forwarded")
        self.source.start_agent()
        wait_until(lambda: self.source.try_local_command("local", "wait", VM).returncode == 0, "the gate has reopened")


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.1f} ms median, {min(values):.1f} to {max(values):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--migrations", type=int, default=20, help="the number of migrations without a fault")
    parser.add_argument("--accelerator", choices=("tcg", "kvm"), default="tcg")
    arguments = parser.parse_args()
    image = build_guest_image()
    with open_testbed() as testbed:
        scenario = Scenario(testbed, Cluster(testbed, arguments.binary), image, arguments.accelerator)
        switchovers_ms, gaps_ms = [], []
        for number in range(1, arguments.migrations + 1):
            switchovers_ms.append(scenario.migrate_guest(scenario.start_copy(scenario.target)) / 1000)
            gaps_ms.append(scenario.check_guest())
            scenario.check_revocation()
            print(f"migration {number}: switchover {switchovers_ms[-1]:.1f} ms, TCP gap {gaps_ms[-1]:.0f} ms")
        for inject_fault in (
            scenario.migrate_to_host_without_port,
            scenario.cancel_migration,
            scenario.kill_target,
            scenario.kill_driver_and_rerun,
            scenario.kill_driver_and_target_after_release,
            scenario.kill_driver_and_roll_back,
            scenario.kill_source_agent_during_copy,
            scenario.pause_store_during_copy,
            scenario.restart_agent,
            scenario.restart_source_agent_during_copy,
            scenario.check_agent_crash,
        ):
            inject_fault()
            print(f"{inject_fault.__name__}: TCP gap {scenario.check_guest():.0f} ms")
        scenario.check_probes_are_detectable()
        print(f"passed: switchover {format_range(switchovers_ms)}; TCP gap {format_range(gaps_ms)}")
        print(f"{8 * scenario.probes.call_count} probes to the denied port; none reached the guest while it was denied")


if __name__ == "__main__":
    main()
