#!/usr/bin/env python3
"""Injects a fault at every QMP, agent and store request of `vm migrate`, with QEMU and a shared disk. Needs root.

The guest counts in its memory and on its disk, and reports when the two differ. In every case no stale copy may run,
and repeating the command must leave exactly one running copy, on the host where the store places the VM.
"""

import argparse
import itertools
import json
import random
import socket
import ssl
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from testbed.cluster import API_PORT, STORE_IP, Cluster, Host, add_binary_option
from testbed.fault_proxy import FAULTS, FaultPlan, FaultProxy
from testbed.guest_image import GuestImage, build_guest_image
from testbed.namespaces import Argument, CheckError, check_condition, open_testbed, wait_until
from testbed.qemu import Qemu

BOOT_CODE = bytes.fromhex(
    "31c0 8ed8 8ec0 31f6"  # Clear DS, ES, and the counter in SI.
    "bb0080 b90200"  # The buffer is at 0x8000, and the disk's counter is in sector 2.
    "ba8000 b80102 cd13"  # Loop: read the sector.
    "3937 7404 b021 e6e9"  # If it differs from SI, write "!" to the debug console.
    "46 8937 b80103 cd13"  # Increment SI, and write it to the sector.
    "ebe6"  # Jump to the loop.
)
SECTOR_BYTES = 512
TARGET_MODES = ("defer", "defer -S", "tcp", "tcp -S")
MONITOR_NAMES = ("qmp", "observer", "events")
FIRST_PORT = 10000
RUN_STATE_OPTION = ("--run-state", "running")
# Part of an error, and the option that it asks for.
INSTRUCTIONS = [("repeat this with --roll-back", ("--roll-back",)), ("no command has recorded", RUN_STATE_OPTION)]


@dataclass(frozen=True)
class Case:
    target_mode: str
    # If set, an earlier driver was killed after the copy, and the fault hits the next run, which has these options.
    rerun_options: tuple[str, ...] | None = None
    fault: str | None = None
    step: tuple[str, str, int] | None = None
    # After a failure, `--roll-back` runs first, while the target QEMU is unreachable.
    tries_rollback: bool = False
    has_disk_locks: bool = False


def connect_unix_socket(path: Path) -> socket.socket:
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(str(path))
    return stream


class Migration:
    """One VM, its two QEMU processes, and the proxies between them and the driver."""

    def __init__(self, cluster: Cluster, image: GuestImage, case: Case, index: int, cleanup: ExitStack) -> None:
        self.cluster, self.image, self.case, self.cleanup = cluster, image, case, cleanup
        self.vm, self.port, self.plan = f"vm-{index}", FIRST_PORT + index, FaultPlan()
        self.disk = cluster.testbed.memory_directory / f"{self.vm}.disk"
        self.disk.write_bytes((BOOT_CODE.ljust(SECTOR_BYTES - 2, b"\0") + b"\x55\xaa").ljust(1 << 20, b"\0"))
        cleanup.callback(self.disk.unlink)
        self.resumed_sides = list[tuple[float, str]]()
        source_host, target_host = cluster.hosts
        cluster.create_vm(self.vm, source_host, [], "52:54:00:00:00:05", ["10.0.0.5"])
        self.source = self.start_copy("source", source_host)
        self.wait_for_disk_write()
        uri = f"tcp:{target_host.address}:{self.port}"
        incoming = case.target_mode.replace("tcp", uri).split()
        self.target = self.start_copy("target", target_host, "-incoming", *incoming)
        self.arguments: list[Argument] = ["vm", "migrate", self.vm, "--to", target_host.id, "--migration-uri", uri]
        for peer, path in {
            "source-qmp": self.source.driver_socket,
            "target-qmp": self.target.driver_socket,
            "source-agent": source_host.agent_socket,
            "target-agent": target_host.agent_socket,
        }.items():
            listener = socket.socket(socket.AF_UNIX)
            listener.bind(str(cluster.testbed.directory / f"{self.vm}-{peer}"))
            FaultProxy(peer, listener, partial(connect_unix_socket, path), lambda: self.plan).start_serving(cleanup)
            self.arguments += [f"--{peer}", listener.getsockname()]
        self.start_store_proxy()

    def start_store_proxy(self) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.cluster.certificates / "store.pem", self.cluster.certificates / "store.key")
        listener = self.cluster.control.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        listener.bind((STORE_IP, self.port))
        FaultProxy("store", listener, self.cluster.connect_api, lambda: self.plan, context).start_serving(self.cleanup)

    def start_copy(self, side: str, host: Host, *options: str) -> Qemu:
        stem = host.namespace.directory / f"{self.vm}-{side}"
        locking = "on" if self.case.has_disk_locks else "off"
        process = replace(host.namespace, cleanup=self.cleanup).start_process(
            stem.name,
            *self.image.get_qemu_command(),
            *("-nodefaults", "-display", "none", "-accel", "tcg,tb-size=8", "-m", "4"),
            *("-drive", f"file={self.disk},format=raw,file.locking={locking},throttling.iops-total=400"),
            *("-debugcon", f"file:{stem}.console", *options),
            *itertools.chain(*(("-qmp", f"unix:{stem}.{name},server=on,wait=off") for name in MONITOR_NAMES)),
        )
        copy = Qemu(process, stem)
        wait_until(lambda: copy.get_run_state() != "absent", f"QEMU {stem.name} answers")
        events = self.cleanup.enter_context(connect_unix_socket(stem.with_suffix(".events")))
        events.sendall(b'{"execute": "qmp_capabilities"}')
        messages = map(json.loads, events.makefile())
        next(message for message in messages if "return" in message)

        def record_resumes() -> None:
            with suppress(OSError):
                for message in messages:
                    if message.get("event") == "RESUME":
                        timestamp = message["timestamp"]
                        self.resumed_sides.append((timestamp["seconds"] + timestamp["microseconds"] / 1e6, side))

        threading.Thread(target=record_resumes, daemon=True).start()
        return copy

    def read_disk_counter(self) -> bytes:
        with self.disk.open("rb") as disk:
            disk.seek(SECTOR_BYTES)
            return disk.read(2)

    def wait_for_disk_write(self) -> None:
        counter = self.read_disk_counter()
        wait_until(lambda: self.read_disk_counter() != counter, "the guest writes to its disk")

    def run_driver(self, plan: FaultPlan, *options: str) -> tuple[bool, str]:
        """Returns whether the command succeeded, and its error message."""
        self.plan = plan
        command = self.cluster.get_client_command(*self.arguments, *options, "--timeout-ms", "5000")
        command[command.index(f"https://{STORE_IP}:{API_PORT}")] = f"https://{STORE_IP}:{self.port}"
        with subprocess.Popen(
            self.cluster.control.wrap_command(command), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as driver:
            plan.kill_client = driver.kill
            try:
                message = driver.communicate(timeout=180)[1]
            finally:
                driver.kill()
        return driver.returncode == 0, message

    def check_no_stale_copy_ran(self) -> None:
        sides = [side for _, side in sorted(self.resumed_sides)]
        check_condition(len(set(sides)) < 2, f"a stale copy resumed; the order of RESUME events is {sides}")
        for copy in (self.source, self.target):
            check_condition(not copy.stem.with_suffix(".console").read_bytes(), "the guest's memory and disk differ")

    def run_case(self, plan: FaultPlan) -> str:
        """Returns the side that runs the VM in the end."""
        if self.case.rerun_options is not None:
            self.run_driver(FaultPlan("kill_client", ("target-qmp", "blockdev-set-active", 0)))
        has_succeeded, message = self.run_driver(plan, *self.case.rerun_options or ())
        self.check_no_stale_copy_ran()
        is_failure_allowed = plan.fault is not None and not plan.fault.startswith("delay")
        check_condition(has_succeeded or is_failure_allowed, f"the migration failed: {message}")
        # The number of polls differs between runs.
        if plan.step and not plan.step[1].startswith("query-"):
            check_condition(plan.step in plan.steps, "the driver did not reach the step")
        if not has_succeeded and self.case.tries_rollback:
            self.run_driver(FaultPlan(unreachable_peers={"target-qmp"}), "--roll-back", *RUN_STATE_OPTION)
        if not has_succeeded:
            message = self.run_driver(FaultPlan())[1]
        options = list[str]()
        for instruction, option in INSTRUCTIONS * 2:
            if instruction in message:
                options += option
                message = self.run_driver(FaultPlan(), *options)[1]
        self.check_no_stale_copy_ran()
        states = [copy.get_run_state() for copy in (self.source, self.target)]
        check_condition(states.count("running") == 1, f"the run states are {states} after: {message}")
        self.wait_for_disk_write()
        self.wait_for_disk_write()
        self.check_no_stale_copy_ran()
        side_index = states.index("running")
        host, vm = self.cluster.hosts[side_index], self.cluster.call_api("GET", f"vms/{self.vm}")
        check_condition(vm["host"] == host.id and not vm["migration"], f"the VM runs on {host.id}, but is {vm}")
        host.run_local_command("local", "wait", self.vm)
        return ("source", "target")[side_index]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--cases", type=int, help="the size of a random sample of the cases (default: all)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="the number of cases that run at once")
    arguments = parser.parse_args()
    image = build_guest_image()
    with open_testbed() as testbed, ThreadPoolExecutor(arguments.jobs) as executor:
        cluster, indexes, outcomes = Cluster(testbed, arguments.binary), itertools.count(), list[str]()
        cluster.add_host()
        cluster.add_host()

        def run_case(case: Case) -> list[tuple[str, str, int]]:
            """Returns the requests of the case's first run."""
            plan = FaultPlan(case.fault, case.step)
            with ExitStack() as cleanup:
                try:
                    side = Migration(cluster, image, case, next(indexes), cleanup).run_case(plan)
                    outcomes.append(f"on the {side}" if case.step in (None, *plan.steps) else "poll not reached")
                except CheckError as error:
                    print(f"FAILED {case}: {error}", flush=True)
                    outcomes.append("failed")
            return plan.steps

        cases, generator = list[Case](), random.Random(arguments.seed)
        base_cases = [*map(Case, TARGET_MODES), Case("tcp", ()), Case("tcp", ("--roll-back",))]
        for base_case, steps in zip(base_cases, executor.map(run_case, base_cases), strict=True):
            for step, fault in itertools.product(steps, arguments.faults):
                case = replace(base_case, fault=fault, step=step, tries_rollback=generator.random() < 0.5)
                cases.append(replace(case, has_disk_locks=generator.random() < 0.5))
        cases = generator.sample(cases, min(len(cases), arguments.cases or len(cases)))
        print(f"running {len(cases)} cases", flush=True)
        list(executor.map(run_case, cases))
    print(dict(Counter(outcomes)))
    sys.exit("failed" in outcomes)


if __name__ == "__main__":
    main()
