#!/usr/bin/env python3
"""Checks `port plug` and `port unplug` on a Linux bridge, with real TAPs. Needs root.

The command and the agent are killed after each of their steps. No guest may then reach the host's own stack, and a
repeat must complete the work.
"""

import argparse
import ipaddress
import itertools
import json
import os
import select
import shutil
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from testbed.cluster import Cluster, add_binary_option, create_rule
from testbed.namespaces import Argument, JsonValue, Namespace, check_condition, open_testbed, wait_until
from testbed.taps import MAX_FRAME_SIZE, can_guest_reach_host, connect_guest, open_tap_queue
from testbed.traffic import EchoStream, RepeatingTask

BRIDGE_MTU, CLIENT_MAC, CLIENT_ADDRESS, ECHO_PORT = 9000, "02:00:00:00:00:01", "10.0.0.1", 7
HOST_MARKER = b"from the host's own stack"
# In bytes, and bytes per second.
LIMIT_BURST, LIMIT_RATE, DATAGRAM_SIZE, DATAGRAM_COUNT = 16 << 10, 10_000, 1000, 200
POLICER = f"police rate {LIMIT_RATE // 1000}kbps burst {LIMIT_BURST >> 10}kb mtu 64kb drop flowid :1"
SHAPER = f"tbf rate {LIMIT_RATE}bps burst {LIMIT_BURST} limit 2000"
ROUTER_ADVERTISEMENT = 134
RULES = [create_rule("out", "egress", "any")]
# Stands in for `ip` and `tc`. It kills its caller after the run that the file `countdown` names.
KILLING_PROGRAM = """#!/bin/sh
{program} "$@"
status=$?
if read -r count 2>/dev/null < {countdown}; then
    if [ "$count" = 1 ]; then rm {countdown}; kill -KILL $PPID; else echo $((count - 1)) > {countdown}; fi
fi
exit $status
"""


class KillSwitch:
    def __init__(self, namespace: Namespace, label: str) -> None:
        directory = namespace.directory / label
        directory.mkdir()
        self.countdown = directory / "countdown"
        self.launcher = ("env", f"PATH={directory}:{os.environ['PATH']}")
        for name in ("ip", "tc"):
            (directory / name).write_text(KILLING_PROGRAM.format(program=shutil.which(name), countdown=self.countdown))
            (directory / name).chmod(0o755)

    def arm(self, run_count: int) -> None:
        self.countdown.write_text(f"{run_count}\n")

    def disarm(self) -> bool:
        """Returns whether a process was killed."""
        was_killed = not self.countdown.exists()
        self.countdown.unlink(missing_ok=True)
        return was_killed


class Scenario:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.vm_count = cluster, 0
        self.agent_switch, self.command_switch = (KillSwitch(cluster.control, label) for label in ("agent", "command"))
        self.host = cluster.add_host(*self.agent_switch.launcher)
        self.namespace, self.client = self.host.namespace, cluster.testbed.create_namespace("client")
        self.namespace.run_ip("link add br0 type bridge mcast_snooping 0")
        self.namespace.run_command("sysctl", "net.ipv6.conf.br0.disable_ipv6=1")
        self.client.connect_namespace("eth0", self.namespace, "client", bridge="br0")
        self.client.run_ip(f"link set eth0 address {CLIENT_MAC} mtu {BRIDGE_MTU}")
        self.client.run_ip(f"address add {CLIENT_ADDRESS}/24 dev eth0")
        self.namespace.run_ip(f"link set client mtu {BRIDGE_MTU}", "link set br0 up")

    def create_vm(self) -> str:
        """The VM's id is also the name of its TAP."""
        self.vm_count += 1
        vm = f"vm{self.vm_count}"
        self.cluster.create_vm(vm, self.host, RULES, *self.get_identity())
        return vm

    def get_identity(self) -> tuple[str, list[str]]:
        return f"52:54:00:00:00:{self.vm_count:02x}", [f"10.0.0.{100 + self.vm_count}"]

    def start_guest(self, tap: str) -> Namespace:
        guest, (mac, [address]) = self.cluster.testbed.create_namespace(tap), self.get_identity()
        connect_guest(self.namespace, tap, guest)
        guest.run_ip(f"link set eth0 address {mac} mtu {BRIDGE_MTU} up", f"address add {address}/24 dev eth0")
        return guest

    def plug_port(self, vm: str, *options: Argument) -> JsonValue:
        port = self.host.run_local_command(*list_plug_arguments(vm), *options)
        check_condition(port["disconnections"] == port["warnings"] == [], f"the port of {vm} has a fault: {port}")
        return port

    def unplug_port(self, vm: str, *options: str) -> bool:
        return bool(self.host.run_local_command("port", "unplug", vm, *options)["was_plugged"])

    def read_links(self) -> dict[str, JsonValue]:
        links = json.loads(self.namespace.run_command("ip", "-json", "link"))
        fields = ("ifindex", "mtu", "master", "address")
        return {link["ifname"]: ["UP" in link["flags"], *map(link.get, fields)] for link in links}

    def check_jumbo_frames_pass(self) -> None:
        vm, previous_links = self.create_vm(), self.read_links()
        self.plug_port(vm)
        links = self.read_links()
        check_condition(links.items() > previous_links.items(), f"the bridge has changed: {links}")
        self.plug_port(vm)
        check_condition(self.read_links() == links, "a repeat changed an interface")
        self.start_guest(vm).run_command("ping", "-c", 1, "-w", 20, "-M", "do", "-s", BRIDGE_MTU - 28, CLIENT_ADDRESS)
        check_condition([self.unplug_port(vm), self.unplug_port(vm)] == [True, False], "unplug gave a wrong result")
        check_condition(self.read_links() == previous_links, "unplug left an interface")

    def check_host_takes_no_address(self) -> None:
        """An unfiltered interface on the same bridge shows that the advertisement has arrived."""

        def list_ipv6_interfaces(*selector: str) -> set[str]:
            lines = self.namespace.run_command("ip", "-6", "-oneline", "address", "show", *selector).splitlines()
            return {line.split()[1] for line in lines} - {"lo", "management", "client", "witness-br"}

        def is_advertised() -> bool:
            header = struct.pack("!B5xH8x", ROUTER_ADVERTISEMENT, 1800)
            prefix_option = struct.pack("!BBBBII4x", 3, 4, 64, 0xC0, 600, 600) + ipaddress.ip_address("fd00::").packed
            router.sendto(header + prefix_option, ("ff02::1", 0, 0, interface_index))
            return "witness" in list_ipv6_interfaces("scope", "global")

        vm = self.create_vm()
        self.plug_port(vm)
        self.namespace.connect_namespace("witness", self.namespace, "witness-br", bridge="br0")
        interface_index = int(self.client.run_command("cat", "/sys/class/net/eth0/ifindex"))
        with self.client.create_socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6) as router:
            router.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
            wait_until(is_advertised, "an unfiltered interface takes an address")
        self.namespace.run_ip("link delete witness")
        check_condition(list_ipv6_interfaces() == set(), f"the host has addresses on {list_ipv6_interfaces()}")
        check_condition(
            self.namespace.run_command("ip", "-6", "route", "show", "default") == "", "the host has a route"
        )
        self.plug_port(vm)
        self.unplug_port(vm)

    def check_several_nics(self) -> None:
        vm = self.create_vm()
        self.plug_port(vm)
        self.vm_count += 1
        mac, addresses = self.get_identity()
        nic = {"id": "second", "mac": mac, "addresses": addresses}
        self.cluster.call_api("PATCH", f"vms/{vm}", {"additional_nics": [nic]})
        options = ("--nic", "second", "--tap", "second", "--bridge", "br0", "--multi-queue")
        self.host.run_local_command("port", "plug", vm, *options)
        self.unplug_port(vm)
        self.start_guest("second").run_command("ping", "-c", 1, "-w", 20, CLIENT_ADDRESS)
        self.unplug_port(vm, "--nic", "second")

    def check_concurrent_commands(self) -> None:
        vm, previous_links = self.create_vm(), self.read_links()
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.plug_port, [vm] * 4))
            check_condition(sum(executor.map(self.unplug_port, [vm] * 4)) == 1, "not exactly one command unplugged")
        check_condition(self.read_links() == previous_links, "an interface is left")

    def check_refusals_change_nothing(self) -> None:
        vm = self.create_vm()
        uplink = self.plug_port(vm)["uplink"]
        self.cluster.call_api("PUT", "vms/anonymous", {"tenant": "t", "policies": []})
        self.cluster.call_api("POST", "vms/anonymous/place", {"host": self.host.id})
        self.namespace.run_ip("link add br1 type bridge", "tuntap add member mode tap", "link set member up master br1")
        links = self.read_links()
        for arguments, message in (
            ("other --tap new --bridge absent", "does not exist"),
            ("other --tap new --bridge management", "is not a bridge"),
            ("other --tap tap%d --bridge br0", "--tap is"),
            ("other --tap new --bridge br0 --mtu 67", "--mtu is 67"),
            ("other --tap new --bridge br0 --iface-id port", "is a Linux bridge"),
            ("other --tap management --bridge br0", "has the host's address"),
            ("other --tap br1 --bridge br0", "neither a TAP"),
            ("other --tap member --bridge br0", "belongs to br1"),
            (f"other --tap {vm} --bridge br0", "ports cannot share one"),
            (f"other --tap {uplink.replace('ewu', 'ewb')} --bridge br0", "ports cannot share one"),
            (f"{vm} --tap new --bridge br0", "run `port unplug` first"),
            (f"{vm} --tap {vm} --bridge br1 --multi-queue", "run `port unplug` first"),
            (f"{vm} --tap {vm} --bridge br0", "another value of --multi-queue"),
            ("anonymous --tap new --bridge br0", "lacks mac or addresses"),
            ("other --tap member --bridge br1 --mtu 1400 --adopt-connections 1m", "place the VM first"),
        ):
            result = self.host.try_local_command("port", "plug", *arguments.split())
            check_condition(result.returncode == 4 and message in result.stderr, f"expected {message!r}: {result}")
            check_condition(self.read_links() == links, f"`port plug {arguments}` changed an interface")
        self.namespace.run_ip("link delete member", "link delete br1")
        self.unplug_port(vm)

    def check_running_guest_is_adopted(self) -> None:
        vm, cleanup = self.create_vm(), self.cluster.testbed.cleanup
        self.namespace.run_ip(f"tuntap add {vm} mode tap vnet_hdr multi_queue", f"link set {vm} up master br0")
        connection = self.start_guest(vm).create_socket(socket.AF_INET, socket.SOCK_STREAM)
        with self.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.bind((CLIENT_ADDRESS, ECHO_PORT))
            listener.listen()
            connection.connect((CLIENT_ADDRESS, ECHO_PORT))
            server = listener.accept()[0]
        RepeatingTask(lambda: server.sendall(server.recv(100)), 0, cleanup)
        stream = EchoStream("outbound", connection, cleanup)
        for _ in range(2):
            self.plug_port(vm, "--adopt-connections", "1m")
            stream.take_longest_round_trip_ms()
        [port] = self.host.run_local_command("port", "list")
        check_condition(port["adoption"]["adopted_connections"] == 1, f"the connection was not adopted: {port}")
        self.unplug_port(vm)
        is_exposed = can_guest_reach_host(self.namespace, vm, open_tap_queue(self.namespace, vm))
        check_condition(not is_exposed, "the TAP that unplug has left has no filter")

    def check_outbound_limit(self) -> None:
        """Runs libvirt's commands. On a kernel without `act_police`, a shaping `ifb` interface replaces the policer."""

        def set_limit() -> None:
            self.namespace.try_command("tc", "qdisc", "del", "dev", vm, "ingress")
            self.namespace.run_command("tc", "qdisc", "add", "dev", vm, "ingress")
            command = f"tc filter add dev {vm} parent ffff: protocol all u32 match u32 0 0".split()
            if self.namespace.try_command(*command, *POLICER.split()).returncode != 0:
                print("this kernel has no policer, so the limit is a token bucket on an ifb interface")
                self.namespace.run_command("tc", "qdisc", "replace", "dev", "shaper", "root", *SHAPER.split())
                self.namespace.run_command(*command, *"action mirred egress redirect dev shaper".split())

        def measure_transfer() -> tuple[int, float]:
            """Returns the received bytes, and those that the limit permits. Each datagram has time for its arrival."""
            start_time, received_bytes = time.monotonic(), 0
            for _ in range(DATAGRAM_COUNT):
                sender.send(bytes(DATAGRAM_SIZE))
                if select.select([receiver], [], [], 0.002)[0]:
                    received_bytes += len(receiver.recv(DATAGRAM_SIZE))
            return received_bytes, LIMIT_BURST + LIMIT_RATE * (time.monotonic() - start_time)

        def expect_limit(is_limited: bool) -> None:
            def is_as_expected() -> bool:
                received_bytes, permitted_bytes = measure_transfer()
                return 0 < received_bytes <= permitted_bytes if is_limited else received_bytes > 2 * permitted_bytes

            wait_until(is_as_expected, f"the guest's rate is {'limited' if is_limited else 'unlimited'}", timeout_s=60)

        vm = self.create_vm()
        self.plug_port(vm)
        self.namespace.run_ip("link add shaper up type ifb")
        guest = self.start_guest(vm)
        guest.run_ip(f"neighbor add {CLIENT_ADDRESS} lladdr {CLIENT_MAC} dev eth0")
        sender, receiver = (item.create_socket(socket.AF_INET, socket.SOCK_DGRAM) for item in (guest, self.client))
        receiver.bind((CLIENT_ADDRESS, ECHO_PORT))
        sender.connect((CLIENT_ADDRESS, ECHO_PORT))
        expect_limit(False)
        set_limit()
        expect_limit(True)
        [port] = self.host.run_local_command("port", "list")
        received_bytes, permitted_bytes = measure_transfer()
        check_condition(received_bytes <= permitted_bytes, f"{received_bytes} bytes passed, not {permitted_bytes}")
        cache = self.host.run_local_command("port", "list")[0]["flow_cache"]
        has_hits = cache["forwarded"] > port["flow_cache"]["forwarded"]
        check_condition(has_hits == (os.environ.get("EPOCHWALL_FLOW_CACHE") != "off"), f"the cache is {cache}")
        self.host.run_local_command("local", "restart")
        self.namespace.run_command("tc", "qdisc", "del", "dev", vm, "ingress")
        expect_limit(False)
        self.host.kill_agent()
        set_limit()
        self.restart_agent(vm)
        expect_limit(True)
        self.host.run_local_command("port", "detach", vm)
        self.require_no_exposure(vm, "the detachment of a TAP with a limit")
        self.namespace.run_command("tc", "qdisc", "del", "dev", vm, "ingress")
        self.require_no_exposure(vm, "the deletion of its limit")
        self.plug_port(vm)
        expect_limit(False)
        self.unplug_port(vm)
        self.namespace.run_ip("link delete shaper")

    def check_tap_is_isolated(self) -> None:
        """After a detachment, the TAP has filters that `tc` can delete, and a new port frees its qdisc again."""
        vm = self.create_vm()
        self.plug_port(vm)
        queue = open_tap_queue(self.namespace, vm)

        def list_paths() -> list[bool]:
            with self.namespace.create_socket(socket.AF_PACKET, socket.SOCK_RAW) as sender, suppress(OSError):
                sender.sendto(b"\xff" * 14 + HOST_MARKER, (vm, 0))
            frames = []
            with suppress(BlockingIOError):
                while True:
                    frames.append(os.read(queue, MAX_FRAME_SIZE))
            return [can_guest_reach_host(self.namespace, vm, queue), any(HOST_MARKER in frame for frame in frames)]

        for _ in range(2):
            self.namespace.run_command("tc", "qdisc", "add", "dev", vm, "ingress")
            self.namespace.run_command("tc", "qdisc", "del", "dev", vm, "ingress")
            check_condition(list_paths() == [False, False], "a plugged TAP is joined to the host's stack")
            self.host.run_local_command("port", "detach", vm)
            check_condition(list_paths() == [False, False], "a detached TAP is joined to the host's stack")
            self.plug_port(vm)
        self.host.run_local_command("port", "detach", vm)
        self.namespace.run_command("tc", "qdisc", "delete", "dev", vm, "clsact")
        check_condition(list_paths() == [True, True], "a detached TAP has kept a program")
        self.unplug_port(vm)

    def require_no_exposure(self, tap: str, step: str) -> None:
        """Opens `tap` if it exists, as a guest would."""
        links = self.read_links()
        check_condition(not any(links[name][0] for name in links if name[:3] == "ewt"), f"a new TAP is up after {step}")
        if tap in links:
            is_exposed = can_guest_reach_host(self.namespace, tap, open_tap_queue(self.namespace, tap))
            check_condition(not is_exposed, f"the guest reaches the host after {step}")

    def interrupt_command(self, switch: KillSwitch, run_count: int, *arguments: Argument) -> bool:
        """Returns whether the command or the agent was killed."""
        switch.arm(run_count)
        options = ("--data-directory", self.host.data_directory)
        result = self.namespace.try_command(*self.command_switch.launcher, self.host.binary, *arguments, *options)
        was_killed = switch.disarm()
        check_condition(was_killed == (result.returncode != 0), f"{was_killed=}, and the result is {result}")
        return was_killed

    def restart_agent(self, vm: str) -> None:
        self.host.start_agent()
        wait_until(lambda: self.host.try_local_command("local", "wait", vm).returncode == 0, "the gate is open")

    def check_interruptions(self) -> None:
        vm, previous_links = self.create_vm(), self.read_links()
        creation = f"tuntap add {vm} mode tap vnet_hdr multi_queue"
        self.namespace.run_ip(creation, f"link set {vm} up")
        is_exposed = can_guest_reach_host(self.namespace, vm, open_tap_queue(self.namespace, vm))
        check_condition(is_exposed, "the check cannot see a TAP without a filter")
        self.namespace.run_ip(f"link delete {vm}")
        for switch, is_bridged in itertools.product((self.command_switch, self.agent_switch), (False, True)):
            label = f"{switch.countdown.parent.name} with a {'bridged' if is_bridged else 'new'} TAP"
            for run_count in itertools.count(1):
                if is_bridged:
                    self.namespace.run_ip(creation, f"link set {vm} mtu {BRIDGE_MTU} up master br0")
                was_killed = self.interrupt_command(switch, run_count, *list_plug_arguments(vm))
                self.require_no_exposure(vm, f"run {run_count} of the {label}")
                if was_killed and switch is self.agent_switch:
                    self.restart_agent(vm)
                # A repeat follows each step with a bridged TAP, and otherwise alternates with an unplug.
                if is_bridged or run_count % 2:
                    self.plug_port(vm)
                    self.require_no_exposure(vm, "a repeat")
                self.interrupt_command(self.command_switch, 1 + run_count % 6, "port", "unplug", vm)
                self.require_no_exposure(vm, "an interrupted unplug")
                self.unplug_port(vm)
                if is_bridged:
                    self.namespace.run_ip(f"link delete {vm}")
                check_condition(
                    self.read_links() == previous_links, f"run {run_count} of the {label} left an interface"
                )
                if not was_killed:
                    check_condition(run_count > 3, f"the {label} ran only {run_count - 1} programs")
                    print(f"killed the {label} at {run_count - 1} steps")
                    break


def list_plug_arguments(vm: str) -> list[str]:
    return ["port", "plug", vm, "--tap", vm, "--bridge", "br0", "--multi-queue"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    with open_testbed() as testbed:
        scenario = Scenario(Cluster(testbed, parser.parse_args().binary))
        for run_check in (
            scenario.check_jumbo_frames_pass,
            scenario.check_host_takes_no_address,
            scenario.check_several_nics,
            scenario.check_concurrent_commands,
            scenario.check_refusals_change_nothing,
            scenario.check_tap_is_isolated,
            scenario.check_outbound_limit,
            scenario.check_interruptions,
            scenario.check_running_guest_is_adopted,
        ):
            run_check()
            print(f"passed: {run_check.__name__}", flush=True)


if __name__ == "__main__":
    main()
