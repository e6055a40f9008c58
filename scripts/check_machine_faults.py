#!/usr/bin/env python3
"""Runs `epochwall check --fault-log` on 18 emulated machines, under seven power losses and five partitions.

Each machine has its own network namespace, ext4 image, /dev/shm and boot id. A power loss sends no packet, and
discards unsynchronized writes. The hosts outnumber the sum of the store nodes' --max-hosts, so the relay directory is
that of a large fleet. Needs root, nftables and loop devices. Exits with 1 on a violation, and with 2 on another error.
"""

import argparse
import fcntl
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import time
import traceback
import uuid
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal

from testbed.cluster import add_binary_option
from testbed.namespaces import Argument, Namespace, Testbed, check_condition, open_testbed, wait_until

NAMESPACE_VARIABLE = "CHECK_MACHINE_FAULTS_IN_NAMESPACE"
# The 18th machine runs the check.
MACHINE_COUNTS = {"store": 3, "relay": 3, "witness": 3, "agent": 8}
# Each role's default --max-hosts is scaled by the ratio of --hosts to this count.
REFERENCE_HOST_COUNT = 5040
DEFAULT_MAX_HOSTS = {"store": 1500, "relay": 4000}
IMAGE_BYTES = 2 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
# Exceeds the two leases for which the judge excuses a fault's hosts.
FAULT_INTERVAL_S = 20
# Exceeds the check's own timeouts, so that a slow recovery is reported as a violation.
CHECK_TIMEOUT_S = 600
BOOT_SCRIPT = 'mount -t tmpfs tmpfs /dev/shm && mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


@dataclass(frozen=True)
class Fault:
    """`targets` and `peers` have roles, `leader`, `all`, or `COUNT-ROLE` for a random sample of a role's machines."""

    action: Literal["power-loss", "partition"]
    targets: str
    # Without peers, a partition separates the targets from every other machine.
    peers: str = ""
    is_inbound_only: bool = False


# journal/history-check.md records only `relays-power` and `total-power` of the run on separate machines.
FAULTS = {
    "leader-power": Fault("power-loss", "leader"),
    "agents-partition": Fault("partition", "1-agent"),
    "agents-power": Fault("power-loss", "1-agent"),
    "leader-partition": Fault("partition", "leader"),
    "relay-power": Fault("power-loss", "1-relay"),
    "agents-to-relays-partition": Fault("partition", "1-agent", peers="relay"),
    "relays-power": Fault("power-loss", "relay"),
    "stores-inbound-partition": Fault("partition", "store", is_inbound_only=True),
    "witnesses-power": Fault("power-loss", "2-witness"),
    "mixed-partition": Fault("partition", "leader,1-relay,1-witness,1-agent"),
    "stores-power": Fault("power-loss", "store"),
    "total-power": Fault("power-loss", "all"),
}


def get_address(subnet_index: int) -> str:
    return f"198.18.{subnet_index}.2"


def connect_to_router(namespace: Namespace, router: Namespace, subnet_index: int) -> None:
    interface, gateway = f"port{subnet_index}", f"198.18.{subnet_index}.1"
    namespace.connect_namespace("eth0", router, interface)
    router.run_ip(f"address add {gateway}/24 dev {interface}")
    namespace.run_ip(f"address add {get_address(subnet_index)}/24 dev eth0", f"route add default via {gateway}")


@dataclass
class Machine:
    role: str
    subnet_index: int
    binary: Path
    testbed: Testbed
    router: Namespace
    log_directory: Path
    namespace: Namespace | None = None
    # Releases the resources of the current boot.
    cleanup: ExitStack = field(default_factory=ExitStack)

    @property
    def address(self) -> str:
        return get_address(self.subnet_index)

    @property
    def mount_point(self) -> Path:
        return self.testbed.directory / f"machine-{self.subnet_index}"

    @property
    def image(self) -> Path:
        return self.mount_point.with_suffix(".img")

    def create_disk(self) -> None:
        self.mount_point.mkdir()
        with self.image.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_journal_init", self.image], check=True)

    def power_on(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.mount_point], check=True)
        self.cleanup.callback(subprocess.check_call, ["umount", str(self.mount_point)])
        for log in self.mount_point.glob("logs/*.log"):
            log.unlink()
        self.namespace = replace(self.testbed, cleanup=self.cleanup).create_namespace(str(self.subnet_index))
        connect_to_router(self.namespace, self.router, self.subnet_index)
        self.cleanup.callback(self.router.run_ip, f"link delete port{self.subnet_index}")
        self.cleanup.callback(self.stop_nodes)

    def start_nodes(self, *arguments: str) -> None:
        assert self.namespace is not None
        boot_id_file = self.mount_point.with_suffix(".boot-id")
        boot_id_file.write_text(f"{uuid.uuid4()}\n")
        command: list[Argument] = [self.binary, "dev", "start", "--plan", self.testbed.directory / "plan"]
        command += ["--machine", self.address, "--dir", self.mount_point, *arguments]
        # `ip netns exec` creates a mount namespace, so the mounts of BOOT_SCRIPT end with the nodes.
        self.namespace.run_command("sh", "-c", BOOT_SCRIPT, boot_id_file, *command)

    def list_process_ids(self) -> list[str]:
        assert self.namespace is not None
        return subprocess.check_output(["ip", "netns", "pids", self.namespace.name], text=True).split()

    def count_exited_nodes(self) -> int:
        nodes = json.loads((self.mount_point / "cluster.json").read_text())["nodes"]
        return len({str(node["pid"]) for node in nodes} - set(self.list_process_ids()))

    def stop_nodes(self) -> None:
        """Kills the nodes, saves their logs, and shuts the file system down without a flush."""
        if (self.mount_point / "cluster.json").exists():
            command: list[str | Path] = [self.binary, "dev", "down", "--force", "--dir", self.mount_point]
            subprocess.run(command, check=True, capture_output=True)
        for log in self.mount_point.glob("logs/*.log"):
            with log.open("rb") as source, (self.log_directory / log.name).open("ab") as destination:
                shutil.copyfileobj(source, destination)
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            is_image = os.major(device) == LOOP_DEVICE_MAJOR and device != self.mount_point.parent.stat().st_dev
            check_condition(is_image, f"{self.image} is not mounted at {self.mount_point}")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def power_off(self) -> None:
        self.cleanup.close()


def join_addresses(machines: Iterable[Machine]) -> str:
    return ",".join(machine.address for machine in machines)


@dataclass(frozen=True)
class Fleet:
    binary: Path
    plan_directory: Path
    router: Namespace
    check_namespace: Namespace
    machines: list[Machine]

    def find_leader(self) -> Machine:
        status = self.check_namespace.run_command(
            self.binary, "cluster", "status", "--json", "--dir", self.plan_directory
        )
        nodes = json.loads((self.plan_directory / "cluster.json").read_text())["nodes"]
        address = next(node["machine"] for node in nodes if node["id"] == json.loads(status)["leader"])
        return next(machine for machine in self.machines if machine.address == address)

    def select_machines(self, selectors: str, generator: random.Random) -> list[Machine]:
        selected: list[Machine] = []
        for selector in filter(None, selectors.split(",")):
            count, _, role = selector.rpartition("-")
            matches = [machine for machine in self.machines if role in (machine.role, "all")]
            if role == "leader":
                matches = [self.find_leader()]
            selected += generator.sample(matches, int(count)) if count else matches
        return selected

    @contextmanager
    def drop_packets(self, matches: Sequence[str]) -> Iterator[None]:
        """Drops the packets that satisfy one of the nftables expressions in `matches`, before they are routed."""
        rules = " ".join(f"{match} drop;" for match in matches)
        chain = f"chain prerouting {{ type filter hook prerouting priority 0; {rules} }}"
        self.router.run_command("nft", f"table ip fault {{ {chain}; }}")
        yield
        self.router.run_command("nft", "delete table ip fault")

    @contextmanager
    def partition_machines(self, targets: list[Machine], peers: list[Machine], is_inbound_only: bool) -> Iterator[None]:
        peers = peers or [machine for machine in self.machines if machine not in targets]
        sides = f"{{ {join_addresses(peers)} }}", f"{{ {join_addresses(targets)} }}"
        directions = [sides] if is_inbound_only else [sides, sides[::-1]]
        with self.drop_packets([f"ip saddr {source} ip daddr {destination}" for source, destination in directions]):
            yield

    @contextmanager
    def power_off_machines(self, targets: list[Machine]) -> Iterator[None]:
        addresses = f"{{ {join_addresses(targets)} }}"
        with ThreadPoolExecutor(len(targets)) as executor:
            with self.drop_packets([f"ip saddr {addresses}", f"ip daddr {addresses}"]):
                list(executor.map(Machine.power_off, targets))
                yield
                for machine in targets:
                    machine.power_on()
            list(executor.map(Machine.start_nodes, targets))


def start_fleet(testbed: Testbed, binary: Path, host_count: int, log_directory: Path) -> Fleet:
    router, check_namespace = testbed.create_namespace("router"), testbed.create_namespace("check")
    router.run_command("sysctl", "-q", "net.ipv4.ip_forward=1")
    connect_to_router(check_namespace, router, 0)
    roles = [role for role, count in MACHINE_COUNTS.items() for _ in range(count)]
    machines = [Machine(role, index, binary, testbed, router, log_directory) for index, role in enumerate(roles, 1)]
    fleet = Fleet(binary, testbed.directory / "plan", router, check_namespace, machines)

    command: list[Argument] = [binary, "dev", "plan", "--dir", fleet.plan_directory, "--hosts", host_count]
    for role in MACHINE_COUNTS:
        command += [f"--{role}-machines", join_addresses(machine for machine in machines if machine.role == role)]
    for role, max_hosts in DEFAULT_MAX_HOSTS.items():
        command.append(f"--{role}-argument=--max-hosts={max_hosts * host_count // REFERENCE_HOST_COUNT}")
    check_namespace.run_command("sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh", *command)

    for machine in machines:
        testbed.cleanup.callback(machine.power_off)
        machine.create_disk()
        machine.power_on()
    with ThreadPoolExecutor(len(machines)) as executor:
        list(executor.map(lambda machine: machine.start_nodes("--new-cluster"), machines))
    return fleet


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of the CPUs that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [[int(value) for value in line[1:9]] for line in lines if line[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


@dataclass(frozen=True)
class HistoryCheck:
    process: subprocess.Popen[bytes]
    output_file: Path
    fault_log: Path

    def append_event(self, event: str) -> None:
        with self.fault_log.open("a") as log:
            log.write(f"{time.time_ns() // 1_000_000} {event}\n")

    def wait_for_output(self, text: str, expected_count: int = 1) -> None:
        def has_output() -> bool:
            check_condition(self.process.poll() is None, f"the check exited before it printed {text!r}")
            return self.output_file.read_text().count(text) >= expected_count

        wait_until(has_output, f"the check has printed {text!r} {expected_count} times", CHECK_TIMEOUT_S)


def inject_fault(fleet: Fleet, check: HistoryCheck, fault: Fault, duration_s: float, generator: random.Random) -> None:
    targets, peers = (fleet.select_machines(selectors, generator) for selectors in (fault.targets, fault.peers))
    check.append_event(f"injecting {fault.action} {join_addresses(targets)} {join_addresses(peers)}")
    with (
        fleet.partition_machines(targets, peers, fault.is_inbound_only)
        if fault.action == "partition"
        else fleet.power_off_machines(targets)
    ):
        check.append_event("injected")
        time.sleep(duration_s)
        check.append_event("repairing")
    check.append_event("repaired")


def run_check(testbed: Testbed, options: argparse.Namespace) -> int:
    """Returns the script's exit code."""
    output_directory: Path = options.output_directory or testbed.directory / "output"
    (output_directory / "logs").mkdir(parents=True)
    fleet = start_fleet(testbed, options.binary, options.hosts, output_directory / "logs")
    fault_log = output_directory / "faults.log"
    command: list[Argument] = [options.binary, "check", "--cluster", fleet.plan_directory, "--fault-log", fault_log]
    command += ["--fleet-policies", "--hosts", options.hosts, "--seed", options.seed, "--dir", output_directory]
    # A check that is killed leaves its temporary directory behind.
    command = ["env", f"TMPDIR={testbed.directory}", *command]
    process = replace(fleet.check_namespace, directory=output_directory).start_process("check", *command)
    check = HistoryCheck(process, output_directory / "check.log", fault_log)
    generator = random.Random(options.seed)
    exited_node_count = 0
    try:
        check.wait_for_output("placed all")
        time.sleep(FAULT_INTERVAL_S)
        for fault_count, name in enumerate(options.faults, 1):
            # A power loss restarts a node that has exited by itself, so the check would not report it.
            exited_node_count = max(exited_node_count, sum(map(Machine.count_exited_nodes, fleet.machines)))
            ticks_before = read_cpu_ticks()
            inject_fault(fleet, check, FAULTS[name], options.fault_duration, generator)
            check.wait_for_output(" ms, recovery ", fault_count)
            time.sleep(FAULT_INTERVAL_S)
            idle, total = (after - before for before, after in zip(ticks_before, read_cpu_ticks(), strict=True))
            print(f"{name}: mean CPU use {1 - idle / total:.0%}", flush=True)
        check.append_event("finished")
        exit_code = process.wait(CHECK_TIMEOUT_S)
    finally:
        print(check.output_file.read_text(), end="")
    check_condition("Judging" in check.output_file.read_text(), f"the check exited with {exit_code} and no report")
    if exited_node_count > 0:
        print(f"Violation: {exited_node_count} nodes exited by themselves.")
    return int(exit_code != 0 or exited_node_count > 0)


def restart_in_mount_namespace() -> None:
    """Replaces this process with the same command in a new mount namespace, and returns in that one."""
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--mount", "--propagation", "slave", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})
    # An unmount must propagate to the mount namespaces that `ip netns exec` creates.
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--hosts", type=int, default=504, help="the number of agents (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=301, help="of the load and the targets (default: %(default)s)")
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=FAULTS,
        default=list(FAULTS),
        metavar="NAME",
        help="the faults to inject, in order (default: %(choices)s)",
    )
    parser.add_argument("--fault-duration", type=float, default=23, help="in seconds (default: %(default)s)")
    parser.add_argument(
        "--output-directory",
        type=lambda text: Path(text).resolve(),
        help="a new directory in which to keep the history and the nodes' logs",
    )
    options = parser.parse_args()
    if options.hosts < MACHINE_COUNTS["agent"]:
        parser.error(f"--hosts must be at least {MACHINE_COUNTS['agent']}, the number of agent machines")
    if os.geteuid() != 0:
        parser.error("this script creates namespaces and mounts images, so it needs root")
    try:
        restart_in_mount_namespace()
        with open_testbed() as testbed:
            return run_check(testbed, options)
    except (Exception, SystemExit):
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
