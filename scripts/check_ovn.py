#!/usr/bin/env python3
"""Runs the commands of docs/ovn.md with Open vSwitch, OVN and a QEMU guest, in network namespaces. Needs root.

The guest gets its address from OVN, and is live-migrated between two chassis. A client on a third keeps its TCP
connections, the guest renews its lease on each host, and no probe to a denied port reaches it.
"""

import argparse
import shlex
import socket
import stat
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from check_docs import CODE_BLOCK
from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.guest_image import REPOSITORY, GuestImage, build_guest_image
from testbed.namespaces import Argument, check_condition, open_testbed, wait_until
from testbed.node_guest import encode_cpio_entry
from testbed.open_vswitch import HAS_KERNEL_DATAPATH, OvnCentral, unpack_packages
from testbed.qemu import Guest, Qemu
from testbed.taps import can_guest_reach_host, open_tap_queue
from testbed.traffic import EchoStream, RepeatingTask

# The first three are in the guide.
VM, GUEST_MAC, GUEST_ADDRESS = "web-1", "52:54:00:00:00:05", "10.0.0.5"
ROUTER_MAC, ROUTER_ADDRESS, CLIENT_MAC, CLIENT_ADDRESS = (
    "02:00:00:00:00:fe",
    "10.0.0.254",
    "02:00:00:00:00:01",
    "10.0.0.1",
)
ECHO_PORT, RENEWAL_PORT, DHCP_LOG_PORT, DENIED_PORT, OUTBOUND_PORT, MTU = 7, 10, 11, 23, 9000, 1442
PROBE_MARKER = b"probe to a denied port"
RULES = [
    create_rule("inbound", "ingress", "tcp", destination_ports=f"{ECHO_PORT}-{DHCP_LOG_PORT}"),
    create_rule("outbound", "egress", "tcp", destination_ports=str(OUTBOUND_PORT)),
]
START_COMMANDS, PREPARATION_COMMANDS, COMPLETION_COMMANDS = (
    code for _, code in CODE_BLOCK.findall((REPOSITORY / "docs/ovn.md").read_text())
)
GUEST_FILES = {
    "dhcp_init": f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs devtmpfs /dev
(
    until ip link set eth0 up 2> /dev/null; do sleep 0.1; done
    udhcpc -f -i eth0 -s /dhcp_event -T 1 -t 60 &
    nc -ll -p {RENEWAL_PORT} -e kill -USR1 $! &
    nc -ll -p {DHCP_LOG_PORT} -e cat /dhcp_log
) &
exec /init
""",
    "dhcp_event": """#!/bin/busybox sh
[ "$1" != bound ] || { ip link set eth0 mtu "$mtu"; ip address add "$ip/$mask" dev eth0; }
echo "$1" >> /dhcp_log
""",
}


@dataclass(frozen=True)
class DhcpImage(GuestImage):
    extended_initramfs: Path

    @property
    def initramfs(self) -> Path:
        return self.extended_initramfs


def create_guest(image: GuestImage, directory: Path) -> Guest:
    base, initramfs = image.initramfs.read_bytes(), directory / "dhcp.cpio"
    entries = [encode_cpio_entry(name, stat.S_IFREG | 0o755, text.encode()) for name, text in GUEST_FILES.items()]
    initramfs.write_bytes(b"".join([base, bytes(-len(base) % 4), *entries, encode_cpio_entry("TRAILER!!!", 0)]))
    variables: dict[str, str | int] = {"rdinit": "/dhcp_init", "echo_ports": ECHO_PORT}
    variables |= {"peers": CLIENT_ADDRESS, "peer_port": OUTBOUND_PORT}
    return Guest(DhcpImage(image.directory, initramfs), (GUEST_MAC,), variables)


class Scenario:
    def __init__(self, cluster: Cluster, guest: Guest) -> None:
        self.cluster, self.guest, self.copies, self.cleanup = cluster, guest, list[Qemu](), cluster.testbed.cleanup
        self.central, self.source, self.target = OvnCentral(cluster.control), cluster.add_host(), cluster.add_host()
        self.switches = {host.id: self.central.add_chassis(host.namespace, host.id) for host in cluster.hosts}
        self.dhcp_options = self.create_network()
        self.client = cluster.testbed.create_namespace("client")
        self.connect_client()
        cluster.call_api("PUT", "policies/acme.web", {"rules": RULES})
        self.run_guide(START_COMMANDS)
        self.start_copy(self.source).wait_for_boot()
        with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.bind((CLIENT_ADDRESS, OUTBOUND_PORT))
            listener.listen()
            listener.settimeout(60)
            self.streams = [EchoStream("outbound", listener.accept()[0], self.cleanup)]
        self.streams.append(EchoStream("inbound", self.connect_to_guest(ECHO_PORT), self.cleanup, 16 << 10))
        prober = self.client.create_socket(socket.AF_INET, socket.SOCK_DGRAM)
        prober.connect((GUEST_ADDRESS, DENIED_PORT))

        def send_probe() -> None:
            with suppress(ConnectionRefusedError):
                prober.send(PROBE_MARKER)

        self.probes = RepeatingTask(send_probe, 0.002, self.cleanup)

    def configure_network(self, command: str) -> str:
        return self.central.run_command("ovn-nbctl", "--timeout=60", *command.split())

    def create_network(self) -> str:
        """Returns the id of the DHCP options. The router answers ARP for the server's address."""
        self.configure_network(
            f"ls-add public -- lr-add router -- lrp-add router gateway {ROUTER_MAC} {ROUTER_ADDRESS}/24"
            " -- lsp-add public to-router -- lsp-set-type to-router router -- lsp-set-addresses to-router router"
            " -- lsp-set-options to-router router-port=gateway"
        )
        options = {"server_id": ROUTER_ADDRESS, "server_mac": ROUTER_MAC, "router": ROUTER_ADDRESS}
        options |= {"lease_time": "3600", "mtu": str(MTU)}
        columns = " ".join(f'options:{key}="{value}"' for key, value in options.items())
        return self.configure_network(f"create DHCP_Options cidr=10.0.0.0/24 {columns}")

    def connect_client(self) -> None:
        chassis = self.cluster.testbed.create_namespace("chassis")
        switch = self.central.add_chassis(chassis, "chassis")
        self.client.connect_namespace("eth0", chassis, "client")
        self.client.run_ip(f"link set eth0 address {CLIENT_MAC} mtu {MTU}", f"address add {CLIENT_ADDRESS}/24 dev eth0")
        self.client.run_command("ethtool", "--offload", "eth0", "tx", "off")
        switch.configure(
            "add-port", "br-int", "client", "--", "set", "Interface", "client", "external_ids:iface-id=client"
        )
        self.configure_network("lsp-add public client")
        self.central.run_command("ovn-nbctl", "lsp-set-addresses", "client", f"{CLIENT_MAC} {CLIENT_ADDRESS}")
        self.configure_network("wait-until Logical_Switch_Port client up=true")

    def get_host_command(self, host: Host) -> list[str]:
        launcher = (*self.switches[host.id].launcher, f"EPOCHWALL_DATA_DIRECTORY={host.data_directory}")
        return host.namespace.wrap_command([*launcher, host.binary])

    def run_guide(self, commands: str, is_exchanged: bool = False) -> None:
        """`ssh HOST epochwall` enters the host's namespace."""
        binary, *options = map(str, self.cluster.get_client_command())
        cases = [f'{host.id}) {shlex.join(self.get_host_command(host))} "${{@:3}}";;' for host in self.cluster.hosts]
        source, target = (self.target, self.source) if is_exchanged else (self.source, self.target)
        prelude = f"""switch=public dhcp_options={self.dhcp_options} source={source.id} target={target.id}
            epochwall() {{ {shlex.quote(binary)} "$@" {shlex.join(options)}; }}
            ssh() {{ case $1 in {" ".join(cases)} esac; }}
            """
        self.central.run_command("bash", "-euc", prelude + commands)

    def start_copy(self, host: Host) -> Qemu:
        name = f"qemu-{len(self.copies)}"
        self.copies.append(self.guest.start_copy(host.namespace, "tap0", None, name, is_incoming=bool(self.copies)))
        return self.copies[-1]

    def connect_to_guest(self, port: int) -> socket.socket:
        connection = self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        connection.settimeout(30)
        connection.connect((GUEST_ADDRESS, port))
        return connection

    def read_guest_service(self, port: int) -> list[str]:
        with self.connect_to_guest(port) as connection, connection.makefile() as lines:
            return lines.read().split()

    def has_probe_arrived(self) -> bool:
        return any(PROBE_MARKER in copy.capture_file.read_bytes() for copy in self.copies)

    def check_guest(self) -> float:
        """Returns the longest round trip in ms."""
        longest_round_trip_ms = max(stream.take_longest_round_trip_ms() for stream in self.streams)
        expected_events = [*self.read_guest_service(DHCP_LOG_PORT), "renew"]
        self.read_guest_service(RENEWAL_PORT)
        wait_until(lambda: self.read_guest_service(DHCP_LOG_PORT) == expected_events, "the guest has renewed its lease")
        self.probes.wait_for_progress("probes are sent")
        check_condition(not self.has_probe_arrived(), "a probe to the denied port reached the guest")
        return longest_round_trip_ms

    def require_no_port(self, host: Host) -> None:
        names = self.switches[host.id].configure("list-ports", "br-int") + host.namespace.run_command("ip", "link")
        check_condition("ewo" not in names and "tap0" not in names, f"{host.id} has kept an interface: {names}")

    def migrate_guest(self) -> None:
        self.run_guide(PREPARATION_COMMANDS)
        previous_copy, copy = self.copies[-1], self.start_copy(self.target)
        previous_copy.execute_command("migrate-set-parameters", {"max-bandwidth": 1 << 30, "downtime-limit": 30})
        arguments: list[Argument] = [
            *("vm", "migrate", VM, "--to", self.target.id, "--migration-uri", f"tcp:{self.target.address}:4444"),
            *("--source-qmp", previous_copy.driver_socket, "--target-qmp", copy.driver_socket),
            *("--source-agent", self.source.agent_socket, "--target-agent", self.target.agent_socket),
        ]
        self.cluster.control.run_command(*self.cluster.get_client_command(*arguments))
        previous_copy.process.wait(30)
        print(f"with both bindings: TCP gap {self.check_guest():.0f} ms")
        self.run_guide(COMPLETION_COMMANDS)
        self.require_no_port(self.source)
        self.source, self.target = self.target, self.source

    def abandon_migration(self) -> None:
        self.run_guide(PREPARATION_COMMANDS)
        self.run_guide(COMPLETION_COMMANDS, is_exchanged=True)
        self.require_no_port(self.target)

    def restart_switch(self) -> None:
        """The switch opens the uplink's peer again, and must leave its filter."""
        switch = self.switches[self.source.id]
        switch.process.kill()
        switch.process.wait()
        switch.start_daemon()
        self.source.namespace.run_command(
            *switch.launcher, "ovs-vsctl", "--timeout=60", "set", "Bridge", "br-int", "stp_enable=false"
        )
        self.source.namespace.run_ip("link set br-underlay up")
        self.check_guest()
        [port] = self.source.run_local_command("port", "list")
        filters = self.source.namespace.run_command(
            "tc", "filter", "show", "dev", "ewo" + port["uplink"][3:], "ingress"
        )
        check_condition(HAS_KERNEL_DATAPATH or "bytecode" in filters, "the host's stack receives the guest's frames")

    def check_member_is_taken_over(self) -> None:
        """A TAP of the switch must keep its network, and must not remain a member."""
        switch, host = self.switches[self.target.id], self.target.namespace
        host.run_ip("tuntap add old0 mode tap vnet_hdr multi_queue", "link set old0 up")
        switch.configure(*"add-port br-int old0 tag=7 -- set Interface old0 external_ids:iface-id=old".split())
        command: list[Argument] = [*switch.launcher, self.target.binary, "port", "plug", "old", "--tap", "old0"]
        command += ["--data-directory", self.target.data_directory]
        for options, message in (
            ("--bridge br-underlay", "belongs to br-int"),
            ("--bridge br-int --vlan 7", 'has the iface-id "old"'),
            ("--bridge br-int --iface-id old", "has the VLAN tag 7"),
            ("--bridge br-int --iface-id old --vlan 7 --adopt-connections 1m", "place the VM first"),
        ):
            result = host.try_command(*command, *options.split())
            check_condition(result.returncode == 4 and message in result.stderr, f"expected {message!r}: {result}")
            check_condition(switch.configure("get", "Port", "old0", "tag") == "7", f"{options} changed the TAP")
        for _ in range(2):
            host.run_command(*command, *"--bridge br-int --iface-id old --vlan 7".split())
        members = [
            switch.configure("--bare", "--columns=name", "find", *query)
            for query in (("Port", "tag=7"), ("Interface", "external_ids:iface-id=old"))
        ]
        check_condition(members[0] == members[1] and members[0].startswith("ewo"), f"the members are {members}")
        check_condition(not can_guest_reach_host(host, "old0", open_tap_queue(host, "old0")), "the TAP has no filter")

    def check_probes_are_detectable(self) -> None:
        rule = create_rule("probes", "ingress", "udp", destination_ports=str(DENIED_PORT))
        self.cluster.call_api("PATCH", "policies/acme.web", {"add": [rule]})
        wait_until(self.has_probe_arrived, "an allowed probe reaches the guest")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--migrations", type=int, default=2)
    arguments, image = parser.parse_args(), build_guest_image()
    unpack_packages()
    with open_testbed() as testbed:
        scenario = Scenario(Cluster(testbed, arguments.binary), create_guest(image, testbed.directory))
        scenario.check_guest()
        steps = [scenario.abandon_migration, *[scenario.migrate_guest] * arguments.migrations, scenario.restart_switch]
        for run_step in steps:
            run_step()
            print(f"{run_step.__name__}: TCP gap {scenario.check_guest():.0f} ms", flush=True)
        scenario.check_member_is_taken_over()
        scenario.check_probes_are_detectable()
        print(f"passed on the {'kernel' if HAS_KERNEL_DATAPATH else 'user-space'} datapath")


if __name__ == "__main__":
    main()
