"""Hosts whose VMs reach one peer through a bridge, and the load on them."""

import ipaddress
import json
import os
import subprocess
from itertools import count
from pathlib import Path

from .cluster import Cluster, Host
from .frames import SENDER_MAC, UDP, build_frame
from .namespaces import JsonValue, Namespace, enter_network_namespace
from .taps import NO_OFFLOADS, open_tap_queue

PEER_ADDRESS, FLOOD_PORT, TCP_PORTS = "10.0.0.1", 9, range(2000, 10000)
QUEUE_COUNT, FLOW_COUNT = 4, 32768
# Classic BPF in `tc`'s notation: drops UDP, which the interface has already counted.
DROP_UDP_PROGRAM = f"4,48 0 0 23,21 0 1 {UDP},6 0 0 2,6 0 0 0"
# A writer's CPU, and for each of its queues the VM's index, the queue's index, and the flows.
Writer = tuple[int, list[tuple[int, int, range]]]


def get_mac(vm_index: int) -> str:
    return f"52:54:00:00:00:{10 + vm_index:02x}"


def get_address(vm_index: int) -> str:
    return f"10.0.0.{10 + vm_index}"


class LoadGenerator:
    def __init__(self, directory: Path, tap_count: int) -> None:
        self.executable, self.frame_file = directory / "load_generator", directory / "frames"
        source = Path(__file__).with_name("load_generator.c")
        subprocess.run(["cc", "-O2", "-Wall", "-Wextra", "-pthread", source, "-o", self.executable], check=True)
        self.ports = count(TCP_PORTS.start, 20)
        with self.frame_file.open("wb") as file:
            for vm_index in range(tap_count):
                source_address, destination = map(
                    int, map(ipaddress.IPv4Address, (get_address(vm_index), PEER_ADDRESS))
                )
                frame = build_frame(get_mac(vm_index), (source_address, destination), (0, FLOOD_PORT), UDP, bytes(18))
                start, end = NO_OFFLOADS + SENDER_MAC + frame[:6] + frame[12:34], frame[36:40] + bytes(20)
                file.writelines(start + (1024 + flow).to_bytes(2) + end for flow in range(FLOW_COUNT))

    def start_flood(
        self, host: "LoadedHost", duration_s: float, rate: int, writers: list[Writer]
    ) -> subprocess.Popen[bytes]:
        """Writes frames of 64 bytes, with the frame check sequence. `rate` is for each queue, and 0 is unlimited."""
        tasks = [
            f"{cpu}:"
            + ",".join(
                f"{host.queues[vm][queue]}:{vm * FLOW_COUNT + flows[0]}:{len(flows)}" for vm, queue, flows in queues
            )
            for cpu, queues in writers
        ]
        command = [self.executable, "flood", str(duration_s), str(rate), self.frame_file, "70", *tasks]
        descriptors = [descriptor for queues in host.queues.values() for descriptor in queues]
        return subprocess.Popen(list(map(str, command)), pass_fds=descriptors, stdout=subprocess.DEVNULL)

    def run_tcp(self, host: "LoadedHost", mode: str, duration_s: float, tasks: list[tuple[int, int, int]]) -> JsonValue:
        """Each task has the CPU of the peer's client, that of the VM's server, and an index in `host.guests`."""
        guests = list(host.guests.items())
        texts = [f"{a}:{b}:{get_address(guests[index][0])}:/run/netns/{guests[index][1].name}" for a, b, index in tasks]
        arguments = [mode, str(duration_s), str(next(self.ports)), f"/run/netns/{host.peer.name}", *texts]
        return json.loads(subprocess.check_output([str(self.executable), *arguments]))


class LoadedHost:
    """The first VMs have TAPs that the generator writes to, and the others are namespaces with a TCP stack."""

    def __init__(self, cluster: Cluster, label: str, agent: Host | None, rule_set: str | None = None) -> None:
        self.cluster, self.label, self.agent = cluster, label, agent
        self.queues, self.guests = dict[int, list[int]](), dict[int, Namespace]()
        self.namespace = agent.namespace if agent else cluster.testbed.create_namespace(label)
        self.peer = cluster.testbed.create_namespace(f"{label}-peer")
        for namespace in (self.namespace, self.peer):
            namespace.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")
        self.namespace.run_ip("link add bridge up type bridge mcast_snooping 0")
        self.namespace.run_command("sysctl", f"net.bridge.bridge-nf-call-iptables={int(rule_set is not None)}")
        if rule_set is not None:
            (rule_file := cluster.testbed.directory / f"{label}.nft").write_text(rule_set)
            self.namespace.run_command("nft", "--file", rule_file)
        self.peer.connect_namespace("eth0", self.namespace, "nic", bridge="bridge")
        self.peer.run_ip(f"link set eth0 address {SENDER_MAC.hex(':')}", f"address add {PEER_ADDRESS}/24 dev eth0")
        self.peer.run_command("tc", "qdisc", "add", "dev", "eth0", "clsact")
        self.peer.run_command(
            "tc", "filter", "add", "dev", "eth0", "ingress", "bpf", "da", "bytecode", DROP_UDP_PROGRAM
        )
        self.namespace.run_command("bridge", "fdb", "replace", SENDER_MAC.hex(":"), "dev", "nic", "master", "static")
        with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{self.peer.name}") as target:
            enter_network_namespace(target.fileno())
            self.statistics = os.open("/proc/thread-self/net/dev", os.O_RDONLY)
            enter_network_namespace(original.fileno())

    def get_vm_id(self, vm_index: int) -> str:
        return f"{self.label}-{vm_index}"

    def add_vm(self, has_stack: bool, policy: str) -> None:
        index = len(self.queues) + len(self.guests)
        tap, uplink, vm_id = f"tap{index}", f"uplink{index}", self.get_vm_id(index)
        if has_stack:
            guest = self.guests[index] = self.cluster.testbed.create_namespace(vm_id)
            guest.run_command("sysctl", "net.ipv6.conf.default.disable_ipv6=1")
            guest.connect_namespace("eth0", self.namespace, tap)
            guest.run_ip(f"link set eth0 address {get_mac(index)}", f"address add {get_address(index)}/24 dev eth0")
        else:
            self.queues[index] = [open_tap_queue(self.namespace, tap) for _ in range(1 if index else QUEUE_COUNT)]
        if self.agent is None and self.label != "redirect":
            return self.namespace.run_ip(f"link set {tap} up master bridge")
        self.namespace.run_ip(
            f"link add {uplink} up type veth peer name {uplink}b",
            f"link set {uplink}b up master bridge",
        )
        if self.agent is None:
            for source, destination in ((tap, uplink), (uplink, tap)):
                self.namespace.run_command("tc", "qdisc", "add", "dev", source, "clsact")
                self.namespace.run_command(
                    *("tc", "filter", "add", "dev", source, "ingress", "u32", "match", "u32", "0", "0"),
                    *("action", "mirred", "egress", "redirect", "dev", destination),
                )
            return self.namespace.run_ip(f"link set {tap} up")
        specification = {"tenant": self.label, "policies": [policy], "mac": get_mac(index)}
        self.cluster.call_api("PUT", f"vms/{vm_id}", {**specification, "addresses": [get_address(index)]})
        self.cluster.call_api("POST", f"vms/{vm_id}/place", {"host": self.agent.id})
        self.agent.run_local_command("port", "attach", vm_id, "--tap", tap, "--uplink", uplink)
        self.namespace.run_ip(f"link set {tap} up")

    def count_delivered_frames(self) -> int:
        return int(os.pread(self.statistics, 4096, 0).partition(b"eth0:")[2].split()[1])
