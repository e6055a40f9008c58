#!/usr/bin/env python3
"""Runs the commands of docs/libvirt.md on two libvirt hosts in namespaces, and then injects faults. Needs root.

No command runs on a host after its setup. Throughout, TCP connections must survive each successful migration, no probe
to a denied or revoked port may reach the guest, and each migration must end decided, with the gate at the guest.
A second guest is migrated alternately on a bare bridge, and the gaps of both are printed.
"""

import argparse
import ipaddress
import itertools
import re
import select
import socket
import statistics
import struct
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from testbed.cluster import API_PORT, STORE_IP, Cluster, add_binary_option, create_rule
from testbed.frames import UDP, build_frame
from testbed.guest_image import REPOSITORY, GuestImage, build_guest_image
from testbed.libvirt import LibvirtHost, install_libvirt, write_emulator
from testbed.namespaces import Argument, Namespace, Testbed, check_condition, open_testbed, wait_until
from testbed.traffic import EchoStream, RepeatingTask, receive_exactly

GUIDE = (REPOSITORY / "docs/libvirt.md").read_text()
SETUP_COMMANDS, START_COMMANDS, HOT_PLUG_COMMANDS, MIGRATION_COMMANDS = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
(INTERFACE_XML,) = re.findall(r"```xml\n(.*?)```", GUIDE, re.DOTALL)
(UNFILTERED_XML,) = re.findall(r"`(<unfiltered .*?/>)`", GUIDE)
(SCRIPT_XML,) = re.findall(r"<script .*?/>", HOT_PLUG_COMMANDS)
VM, POLICY, BARE_DOMAIN = "web-1", "web", "bare"
# For each bridge: the guest's MAC address, its IP address, and the client's.
NETWORKS = {"br0": ("52:54:00:00:00:05", "10.0.0.5", "10.0.0.1"), "br1": ("52:54:00:00:01:05", "10.1.0.5", "10.1.0.1")}
GUEST_MAC, GUEST_IP, CLIENT_IP = NETWORKS["br0"]
SECOND_GUEST_IP = NETWORKS["br1"][1]
BARE_IP, UNKNOWN_MAC = "10.0.0.6", "52:54:00:00:09:09"
ECHO_PORT, REVOKED_PORT, STATISTICS_PORT, DENIED_PORT, OUTBOUND_PORT = 7, 8, 9, 23, 9000
REVOCABLE_RULES = [
    create_rule(f"revocable-{protocol}", "ingress", protocol, destination_ports=str(REVOKED_PORT))
    for protocol in ("tcp", "udp")
]
# Each direction is allowed alone, so the other direction of each connection depends on the connection table.
RULES = [
    create_rule("inbound", "ingress", "tcp", destination_ports=str(ECHO_PORT)),
    create_rule("outbound", "egress", "tcp", destination_ports=str(OUTBOUND_PORT)),
    create_rule("statistics", "ingress", "tcp", destination_ports=str(STATISTICS_PORT)),
    create_rule("ping", "ingress", "icmp"),
    *REVOCABLE_RULES,
]
DOMAIN_TEMPLATE = """<domain type='qemu'>
  <name>{name}</name><metadata>{metadata}</metadata><memory unit='MiB'>128</memory>
  <os>
    <type arch='x86_64' machine='pc'>hvm</type><kernel>{image.kernel}</kernel><initrd>{image.initramfs}</initrd>
    <cmdline>console=ttyS0 quiet panic=-1 no_timer_check {variables}</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    <emulator>{emulator}</emulator><controller type='usb' model='none'/><memballoon model='none'/>{interfaces}
  </devices>
</domain>"""
MIGRATION_OPTIONS = ("--live", "--persistent", "--undefinesource")
SLOW_COPY_MIB_PER_S, FAST_COPY_MIB_PER_S = 1, 10_000
# With QEMU's default of 300 ms, the variance of the copy's last part would hide the firewall's share of a gap.
DOWNTIME_LIMIT_MS = 10
PING_INTERVAL_S = 0.002
SO_TIMESTAMPNS = 35
TIMEOUT_S = 90


def format_interface(kind: str, mac: str, content: str = "") -> str:
    return f"<interface type='{kind}'><mac address='{mac}'/><model type='virtio'/>{content}</interface>"


def expect_failure(result: subprocess.CompletedProcess[str], reason: str) -> None:
    check_condition(result.returncode != 0 and reason in result.stderr, f"expected {reason!r}, and got {result}")


class PingStream:
    """Measures the gaps between replies with the kernel's timestamps, which this script's threads cannot delay."""

    def __init__(self, client: Namespace, address: str, cleanup: ExitStack) -> None:
        self.socket = cleanup.enter_context(client.create_socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.connect((address, 0))
        self.reply_times_s = list[float]()
        RepeatingTask(self.exchange_pings, PING_INTERVAL_S, cleanup)
        self.wait_for_reply()

    def exchange_pings(self) -> None:
        self.socket.send(struct.pack("!BBHHH", 8, 0, 0xF7FE, 1, 0))
        while select.select([self.socket], [], [], 0)[0]:
            seconds, nanoseconds = struct.unpack("ll", self.socket.recvmsg(64, 64)[1][0][2])
            self.reply_times_s.append(seconds + nanoseconds / 1e9)

    def wait_for_reply(self) -> None:
        start_s = time.time()
        wait_until(lambda: max(self.reply_times_s[-1:], default=0) > start_s, "the guest answers a ping", TIMEOUT_S)

    def measure_longest_gap_ms(self) -> float:
        self.wait_for_reply()
        return 1000 * max(later - earlier for earlier, later in itertools.pairwise(self.reply_times_s[:]))


class Scenario:
    def __init__(self, testbed: Testbed, cluster: Cluster, image: GuestImage) -> None:
        self.testbed, self.cluster, self.image = testbed, cluster, image
        self.emulator = write_emulator(image, testbed.directory / "qemu-system-x86_64")
        self.switch, self.client = testbed.create_namespace("switch"), testbed.create_namespace("client")
        for bridge, (_, _, client_address) in NETWORKS.items():
            self.switch.run_ip(f"link add {bridge} up type bridge mcast_snooping 0")
            self.client.connect_namespace(bridge, self.switch, f"client-{bridge}", bridge=bridge)
            self.client.run_ip(f"address add {client_address}/24 dev {bridge}")
        self.hosts = [self.add_host(), self.add_host()]
        self.source, self.target = self.hosts
        self.probed_ports, self.allowed_probe_count = [DENIED_PORT], 0
        self.probe_socket = self.switch.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.probes = RepeatingTask(self.send_probes, 0.002, testbed.cleanup)
        self.streams, self.stream_cleanup = list[EchoStream](), testbed.cleanup.enter_context(ExitStack())
        cluster.call_api("PUT", f"policies/{POLICY}", {"rules": RULES})
        for host in self.hosts:
            host.wait_for_libvirt()

    def add_host(self) -> LibvirtHost:
        host = LibvirtHost(self.cluster)
        for bridge in NETWORKS:
            host.namespace.connect_namespace(f"{bridge}-nic", self.switch, f"{host.id}-{bridge}", bridge=bridge)
            host.namespace.run_ip(f"link add {bridge} up type bridge mcast_snooping 0")
            host.namespace.run_ip(f"link set {bridge}-nic master {bridge}")
        # The hosts have no systemd, so this script starts the two units.
        units = host.run_command("bash", "-ec", f'systemctl() {{ echo "${{@: -1}}"; }}\n{SETUP_COMMANDS}').split()
        check_condition(units == ["epochwall-libvirt", "libvirtd"], f"the guide starts the units {units}")
        host.start_service()
        host.start_libvirt()
        return host

    def run_guide_commands(self, commands: str) -> None:
        self.cluster.control.run_command(
            *("env", f"source={self.source.uri}", f"target={self.target.uri}"),
            *(f"EPOCHWALL_API=https://{STORE_IP}:{API_PORT}", f"EPOCHWALL_TOKEN_FILE={self.cluster.token_file}"),
            f"EPOCHWALL_CA_FILE={self.cluster.certificates / 'ca.pem'}",
            *("bash", "-ec", f'epochwall() {{ "$0" "$@"; }}\n{commands}', self.cluster.binary),
        )

    def write_file(self, content: str) -> Path:
        path = self.testbed.directory / "definition.xml"
        path.write_text(content)
        return path

    def write_domain(self, name: str, interfaces: str, address: str = GUEST_IP, metadata: str = "") -> Path:
        variables = f"ipv4={address}/24"
        variables += f" second_ipv4={SECOND_GUEST_IP}/24 echo_ports={ECHO_PORT},{REVOKED_PORT}"
        variables += f" statistics_port={STATISTICS_PORT} peers={CLIENT_IP if name == VM else ''}"
        variables += f" peer_port={OUTBOUND_PORT}"
        fields = {"metadata": metadata, "variables": variables, "interfaces": interfaces, "emulator": self.emulator}
        return self.write_file(DOMAIN_TEMPLATE.format(name=name, image=self.image, **fields))

    def send_probe(self, host: LibvirtHost, bridge: str, port: int) -> None:
        mac, guest, client = NETWORKS[bridge]
        addresses = (int(ipaddress.ip_address(client)), int(ipaddress.ip_address(guest)))
        self.probe_socket.sendto(build_frame(mac, addresses, (4000, port), UDP), (f"{host.id}-{bridge}", 0))

    def send_probes(self) -> None:
        """Sends to both hosts directly, whichever of them the switch has learned."""
        for host, bridge, port in itertools.product(self.hosts, NETWORKS, self.probed_ports):
            self.send_probe(host, bridge, port)

    def connect_to_guest(self, address: str, port: int) -> socket.socket:
        connection = self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        connection.settimeout(TIMEOUT_S)
        connection.connect((address, port))
        return connection

    def wait_for_guest(self, address: str) -> None:
        def is_listening() -> bool:
            with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as connection:
                connection.settimeout(1)
                return connection.connect_ex((address, REVOKED_PORT)) == 0

        wait_until(is_listening, f"the guest listens at {address}", TIMEOUT_S)

    def start_stream(self, address: str, cleanup: ExitStack) -> EchoStream:
        self.wait_for_guest(address)
        return EchoStream(f"inbound {address}", self.connect_to_guest(address, ECHO_PORT), cleanup)

    def connect_booted_guest(self, *addresses: str) -> None:
        self.stream_cleanup.close()
        self.streams = [self.start_stream(address, self.stream_cleanup) for address in addresses]
        with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((CLIENT_IP, OUTBOUND_PORT))
            listener.listen()
            listener.settimeout(TIMEOUT_S)
            self.streams.append(EchoStream("outbound", listener.accept()[0], self.stream_cleanup))
        self.allowed_probe_count = 0

    def count_received_probes(self) -> int:
        with self.connect_to_guest(GUEST_IP, STATISTICS_PORT) as connection, connection.makefile() as lines:
            names, values = (line.split() for line in lines if line.startswith("Udp:"))
        return int(values[names.index("NoPorts")])

    def list_open_hosts(self) -> list[LibvirtHost]:
        statuses = [(host, host.agent.run_local_command("local", "status")) for host in self.hosts]
        return [host for host, status in statuses if any(gate["is_open"] for gate in status["gates"])]

    def has_migration(self) -> bool:
        return self.cluster.call_api("GET", f"vms/{VM}")["migration"] is not None

    def wait_for_port_count(self, host: LibvirtHost, count: int) -> None:
        wait_until(lambda: len(host.agent.run_local_command("port", "list")) == count, f"{host.id} has {count} ports")

    def wait_for_decision(self) -> None:
        """The VM must end on `source`, and leave nothing on `target`."""
        wait_until(lambda: not self.has_migration(), "the hosts have decided the migration", TIMEOUT_S)
        wait_until(lambda: self.list_open_hosts() == [self.source], f"the gate is open on {self.source.id}", TIMEOUT_S)
        wait_until(lambda: not self.target.agent.run_local_command("local", "status")["gates"], "one grant is left")
        self.wait_for_port_count(self.target, 0)
        records = self.target.root / "run/epochwall/libvirt"
        wait_until(lambda: not any(records.glob("*.json")), f"{self.target.id} has no record")

    def check_guest(self) -> None:
        self.wait_for_decision()
        wait_until(
            lambda: (
                [host.try_virsh("domstate", VM).stdout.split() for host in (self.source, self.target)]
                == [["running"], []]
            ),
            f"only {self.source.id} has the domain, and runs it",
        )
        for stream in self.streams:
            stream.take_longest_round_trip_ms()
        self.probes.wait_for_progress("probes are sent")
        count = self.count_received_probes()
        check_condition(count == self.allowed_probe_count, f"{count - self.allowed_probe_count} denied probes passed")

    def boot_guests(self) -> None:
        self.source.run_virsh("define", self.write_domain(VM, INTERFACE_XML))
        expect_failure(self.source.try_virsh("start", VM), f"has a NIC with mac {GUEST_MAC}")
        self.run_guide_commands(START_COMMANDS)
        interface = format_interface("bridge", "52:54:00:00:00:06", "<source bridge='br0'/>")
        expect_failure(self.source.try_virsh("create", self.write_domain("other", interface)), "use type 'ethernet'")
        expect_failure(self.source.try_virsh("create", self.write_domain("other", INTERFACE_XML)), "named by domain")
        self.source.run_virsh("define", self.write_domain(BARE_DOMAIN, interface, BARE_IP, UNFILTERED_XML))
        self.source.run_virsh("start", BARE_DOMAIN)
        self.connect_booted_guest(GUEST_IP)

    def hot_plug_with_script(self) -> None:
        self.source.kill_service()
        self.run_guide_commands(HOT_PLUG_COMMANDS)
        links = self.source.namespace.run_command("ip", "link", "show", "up")
        check_condition(NETWORKS["br1"][0][2:] not in links, f"a TAP is up without a port: {links}")
        self.source.start_service()
        self.streams.append(self.start_stream(SECOND_GUEST_IP, self.stream_cleanup))

    def hot_plug_without_script(self) -> None:
        def is_up() -> bool:
            return bool(self.source.namespace.run_command("ip", "link", "show", "dev", "late", "up").strip())

        device = self.write_file(format_interface("ethernet", UNKNOWN_MAC, "<target dev='late'/>"))
        self.source.run_virsh("attach-device", VM, device, "--persistent")
        wait_until(lambda: not is_up(), "the TAP of an undeclared NIC is down")
        self.run_guide_commands(f"epochwall vm update {VM} --nic late --mac {UNKNOWN_MAC} --addresses 10.2.0.5")
        self.wait_for_port_count(self.source, 3)
        wait_until(is_up, "the TAP of a declared NIC is up")
        self.migrate_as_documented()
        self.check_guest()
        self.wait_for_port_count(self.source, 3)
        self.source.run_virsh("detach-interface", VM, "ethernet", "--mac", UNKNOWN_MAC, "--persistent")
        self.wait_for_port_count(self.source, 2)

    def stage_vm(self) -> int:
        return int(self.cluster.call_api("POST", f"vms/{VM}/migration", {"target": self.target.id})["epoch"])

    def list_migration_arguments(self, domain: str, *options: Argument) -> list[Argument]:
        return ["migrate", *MIGRATION_OPTIONS, *options, domain, self.target.uri]

    def start_migration(self, domain: str, *options: Argument) -> subprocess.Popen[bytes]:
        self.source.run_virsh("migrate-setmaxdowntime", domain, DOWNTIME_LIMIT_MS)
        arguments = self.list_migration_arguments(domain, *options)
        return self.cluster.control.start_process("virsh", "virsh", "--connect", self.source.uri, *arguments)

    def finish_migration(self, virsh: subprocess.Popen[bytes]) -> None:
        check_condition(virsh.wait(TIMEOUT_S) == 0, "the migration failed")
        self.source, self.target = self.target, self.source

    def expect_failed_migration(self, virsh: subprocess.Popen[bytes]) -> None:
        check_condition(virsh.wait(TIMEOUT_S) != 0, "the migration succeeded")

    def migrate_bare_guest(self) -> float:
        """Moves it from `source` to `target`, and returns its gap in ms."""
        with ExitStack() as cleanup:
            stream, pings = self.start_stream(BARE_IP, cleanup), PingStream(self.client, BARE_IP, cleanup)
            check_condition(self.start_migration(BARE_DOMAIN).wait(TIMEOUT_S) == 0, "the bare migration failed")
            stream.take_longest_round_trip_ms()
            return pings.measure_longest_gap_ms()

    def migrate_with_revocation(self, delay_s: float) -> float:
        """Revokes a TCP connection and a UDP flow `delay_s` after the start of the migration. Returns the gap in ms."""
        for bridge in NETWORKS:
            self.send_probe(self.source, bridge, REVOKED_PORT)
        self.allowed_probe_count += len(NETWORKS)
        wait_until(lambda: self.count_received_probes() == self.allowed_probe_count, "the allowed probes arrive")
        self.stage_vm()
        with ExitStack() as cleanup:
            connection = cleanup.enter_context(self.connect_to_guest(GUEST_IP, REVOKED_PORT))
            pings, virsh = PingStream(self.client, GUEST_IP, cleanup), self.start_migration(VM)
            time.sleep(delay_s)
            self.cluster.call_api("PATCH", f"policies/{POLICY}", {"remove": [rule["id"] for rule in REVOCABLE_RULES]})
            self.probed_ports = [DENIED_PORT, REVOKED_PORT]
            connection.sendall(b"revoked")
            self.finish_migration(virsh)
            gap_ms = pings.measure_longest_gap_ms()
            self.check_guest()
            check_condition(not select.select([connection], [], [], 0)[0], "a revoked connection has answered")
            self.probed_ports = [DENIED_PORT]
            self.probes.wait_for_progress("the last probe to the revoked port is sent")
            # This connection shares the probes' queue, so they have been judged when it answers.
            self.check_guest()
            self.cluster.call_api("PATCH", f"policies/{POLICY}", {"add": REVOCABLE_RULES})
            connection.sendall(b".")
            check_condition(receive_exactly(connection, 8) == b"revoked.", "the echo differs")
        return gap_ms

    def compare_gaps(self, migration_count: int) -> None:
        gaps_ms, bare_gaps_ms = [], []
        for index in range(migration_count):
            start_s = time.monotonic()
            bare_gaps_ms.append(self.migrate_bare_guest())
            # The revocations are spread from the start of a migration to its end.
            gaps_ms.append(self.migrate_with_revocation((time.monotonic() - start_s) * index / migration_count))
            print(f"migration {index + 1}: gap {gaps_ms[-1]:.0f} ms, bare bridge {bare_gaps_ms[-1]:.0f} ms", flush=True)
        self.source.run_virsh("destroy", BARE_DOMAIN)
        median_ms, bare_median_ms = statistics.median(gaps_ms), statistics.median(bare_gaps_ms)
        print(f"median gap {median_ms:.1f} ms, bare bridge {bare_median_ms:.1f} ms: {median_ms / bare_median_ms:.2f}x")

    def migrate_as_documented(self) -> None:
        self.run_guide_commands(MIGRATION_COMMANDS.replace("host-1", self.target.id))
        self.source, self.target = self.target, self.source

    def save_and_restore_guest(self) -> None:
        self.source.run_virsh("managedsave", VM)
        self.wait_for_port_count(self.source, 0)
        self.source.run_virsh("start", VM)

    def migrate_without_staging(self) -> None:
        expect_failure(self.source.try_virsh(*self.list_migration_arguments(VM)), "placed or staged on this host")

    def boot_on_staged_host(self) -> None:
        epoch = self.stage_vm()
        expect_failure(
            self.target.try_virsh("create", self.write_domain(VM, INTERFACE_XML)), "is not placed on this host"
        )
        self.cluster.call_api("POST", f"vms/{VM}/migration/abort", {"epoch": epoch})

    def fail_start_after_script(self) -> None:
        """It fails between the hooks `prepare` and `start`, and must leave no port or record."""
        epoch = self.stage_vm()
        interfaces = format_interface("ethernet", GUEST_MAC, SCRIPT_XML)
        interfaces += format_interface("ethernet", NETWORKS["br1"][0], "<backend tap='/dev/absent'/>")
        expect_failure(self.target.try_virsh("create", self.write_domain(VM, interfaces)), "/dev/absent")
        self.cluster.call_api("POST", f"vms/{VM}/migration/abort", {"epoch": epoch})

    def migrate_with_post_copy(self) -> None:
        """The source's service is down, so only the target can have it aborted."""
        self.stage_vm()
        self.source.kill_service()
        arguments = self.list_migration_arguments(VM, "--postcopy", "--postcopy-after-precopy")
        expect_failure(self.source.try_virsh(*arguments), "post-copy migration is not supported")
        self.source.start_service()

    def migrate_paused_guest(self) -> None:
        self.source.run_virsh("suspend", VM)
        self.stage_vm()
        self.finish_migration(self.start_migration(VM, "--p2p"))
        self.wait_for_decision()
        self.source.run_virsh("resume", VM)

    def start_slow_migration(self) -> subprocess.Popen[bytes]:
        """Returns `virsh` once the copy is under way, and the source's service has seen that."""
        self.staged_epoch = self.stage_vm()
        virsh = self.start_migration(VM, "--bandwidth", SLOW_COPY_MIB_PER_S)
        wait_until(lambda: "Memory processed" in self.source.run_virsh("domjobinfo", VM), "the copy runs", TIMEOUT_S)
        record = self.source.root / f"run/epochwall/libvirt/{VM}.json"
        wait_until(lambda: "sending" in record.read_text(), "the source has recorded the migration")
        return virsh

    def accelerate_copy(self) -> None:
        self.source.run_virsh("migrate-setspeed", VM, FAST_COPY_MIB_PER_S)

    def kill_source_service(self) -> None:
        """It stays down until the store has moved the gate."""
        virsh = self.start_slow_migration()
        self.source.kill_service()
        self.accelerate_copy()
        self.finish_migration(virsh)
        wait_until(lambda: self.list_open_hosts() == [self.source], "the target's report has moved the gate")
        self.target.start_service()

    def restart_source_and_kill_target_service(self) -> None:
        """So only the release can open the gate."""
        virsh = self.start_slow_migration()
        self.source.kill_service()
        self.target.kill_service()
        self.hold_migration_at_switchover()
        self.source.start_service()
        wait_until(lambda: self.list_open_hosts() == [self.target], "the restarted service has released the gate")
        check_condition(self.has_migration(), "the migration was decided before the guest's arrival")
        self.target.signal_process("/run/libvirtd.pid", "CONT")
        self.finish_migration(virsh)
        for stream in self.streams:
            stream.take_longest_round_trip_ms()
        wait_until(lambda: not self.has_migration(), "the source's report has decided the migration", TIMEOUT_S)
        self.source.start_service()

    def hold_migration_at_switchover(self) -> None:
        """Stops the target's libvirt, which then cannot resume the guest."""
        self.target.signal_process("/run/libvirtd.pid", "STOP")
        self.accelerate_copy()
        status = self.source.root / f"run/libvirt/qemu/{VM}.xml"
        wait_until(lambda: "<domstatus state='paused'" in status.read_text(), "the source has paused", TIMEOUT_S)

    def kill_target_qemu_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.target.kill_qemu(VM)
        self.expect_failed_migration(virsh)

    def kill_target_qemu_after_release(self) -> None:
        """Both services are down when the source resumes, and only the source's returns before the abort."""
        virsh = self.start_slow_migration()
        self.hold_migration_at_switchover()
        wait_until(lambda: self.list_open_hosts() == [self.target], "the source has released the gate")
        self.source.kill_service()
        self.target.kill_service()
        self.target.kill_qemu(VM)
        self.target.signal_process("/run/libvirtd.pid", "CONT")
        self.expect_failed_migration(virsh)
        self.source.start_service()
        wait_until(lambda: not self.has_migration(), "the source has had the migration aborted")
        self.target.start_service()

    def abort_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.cluster.call_api("POST", f"vms/{VM}/migration/abort", {"epoch": self.staged_epoch})
        self.expect_failed_migration(virsh)

    def kill_source_agent_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.source.agent.kill_agent()
        self.source.agent.start_agent()
        self.expect_failed_migration(virsh)

    def kill_source_libvirt_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.source.signal_process("/run/libvirtd.pid", "KILL")
        self.expect_failed_migration(virsh)
        self.source.start_libvirt()
        self.source.wait_for_libvirt()

    def reboot_host(self, host: LibvirtHost) -> None:
        """libvirt starts before the agent."""
        host.cut_power({"management", *(f"{bridge}-nic" for bridge in NETWORKS)})
        host.boot()
        host.start_service()
        host.start_libvirt()
        wait_until((host.root / "run/libvirt/qemu").exists, "libvirt has started", TIMEOUT_S)
        time.sleep(1)
        host.agent.start_agent()
        wait_until(lambda: host.agent.try_local_command("local", "status").returncode == 0, "the agent answers")
        host.wait_for_libvirt()

    def reboot_target_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.reboot_host(self.target)
        self.expect_failed_migration(virsh)

    def kill_source_qemu_during_copy(self) -> None:
        virsh = self.start_slow_migration()
        self.source.kill_qemu(VM)
        self.expect_failed_migration(virsh)
        self.wait_for_decision()
        self.wait_for_port_count(self.source, 0)
        self.source.run_virsh("start", VM)
        self.connect_booted_guest(GUEST_IP, SECOND_GUEST_IP)

    def reboot_source(self) -> None:
        self.source.run_virsh("autostart", VM)
        self.reboot_host(self.source)
        self.connect_booted_guest(GUEST_IP, SECOND_GUEST_IP)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--migrations", type=int, default=10, help="the number of measured migrations of each guest")
    arguments = parser.parse_args()
    with open_testbed() as testbed:
        install_libvirt()
        image, start_s = build_guest_image(), time.monotonic()
        scenario = Scenario(testbed, Cluster(testbed, arguments.binary), image)

        def compare_gaps() -> None:
            scenario.compare_gaps(arguments.migrations)

        for run_step in (
            scenario.boot_guests,
            scenario.hot_plug_with_script,
            compare_gaps,
            scenario.hot_plug_without_script,
            scenario.save_and_restore_guest,
            scenario.migrate_without_staging,
            scenario.boot_on_staged_host,
            scenario.fail_start_after_script,
            scenario.migrate_with_post_copy,
            scenario.migrate_paused_guest,
            scenario.kill_source_service,
            scenario.restart_source_and_kill_target_service,
            scenario.kill_target_qemu_during_copy,
            scenario.kill_target_qemu_after_release,
            scenario.abort_during_copy,
            scenario.kill_source_agent_during_copy,
            scenario.kill_source_libvirt_during_copy,
            scenario.reboot_target_during_copy,
            scenario.migrate_as_documented,
            scenario.kill_source_qemu_during_copy,
            scenario.reboot_source,
        ):
            run_step()
            scenario.check_guest()
            print(f"{run_step.__name__}: passed after {time.monotonic() - start_s:.0f} s", flush=True)
        print(f"passed: none of over {4 * scenario.probes.call_count} denied probes reached the guest")


if __name__ == "__main__":
    main()
