"""Network namespaces and the processes in them, all removed when the testbed closes."""

import ctypes
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

CLONE_NEWNET = 0x40000000
Argument = str | int | Path
JsonValue: TypeAlias = Any


class CheckError(Exception):
    """An observation that differs from the expected one."""


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 30) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        check_condition(time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.01)


def enter_network_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


@dataclass(frozen=True)
class Namespace:
    name: str
    directory: Path
    cleanup: ExitStack

    def wrap_command(self, command: Sequence[Argument]) -> list[str]:
        return ["ip", "netns", "exec", self.name, *map(str, command)]

    def try_command(self, *command: Argument, timeout_s: float = 120) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            self.wrap_command(command), capture_output=True, text=True, timeout=timeout_s, check=False
        )

    def run_command(self, *command: Argument) -> str:
        result = self.try_command(*command)
        check_condition(result.returncode == 0, f"{' '.join(result.args)} failed: {result.stdout}{result.stderr}")
        return result.stdout

    def run_ip(self, *commands: str) -> None:
        subprocess.run(["ip", "-n", self.name, "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def start_process(self, log_name: str, *command: Argument) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(self.wrap_command(command), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.cleanup.callback(stop_process, process)
        return process

    def create_socket(self, family: int, kind: int, protocol: int = 0) -> socket.socket:
        """Returns a socket of this namespace, which any thread can use."""
        with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{self.name}") as namespace:
            enter_network_namespace(namespace.fileno())
            try:
                return socket.socket(family, kind, protocol)
            finally:
                enter_network_namespace(original.fileno())

    def connect_namespace(self, interface: str, peer: "Namespace", peer_interface: str, bridge: str = "") -> None:
        """Adds a veth pair, whose end in `peer` joins `bridge` if one is named."""
        self.run_ip(f"link add {interface} up type veth peer name {peer_interface} netns {peer.name}")
        peer.run_ip(f"link set {peer_interface} up" + (f" master {bridge}" if bridge else ""))

    def remove(self) -> None:
        """Also kills the processes in the namespace that this script's children started."""
        for process_id in subprocess.check_output(["ip", "netns", "pids", self.name], text=True).split():
            with suppress(ProcessLookupError):
                os.kill(int(process_id), signal.SIGKILL)
        subprocess.run(["ip", "netns", "delete", self.name], check=True)


def wait_for_bridges(*namespaces: Namespace) -> None:
    """The kernel may take a second to notice a new link, and until then its bridge port drops frames."""

    def list_states() -> set[str]:
        return {
            port["state"] for item in namespaces for port in json.loads(item.run_command("bridge", "-json", "link"))
        }

    wait_until(lambda: list_states() == {"forwarding"}, "every bridge port forwards")


@dataclass(frozen=True)
class Testbed:
    directory: Path
    memory_directory: Path
    cleanup: ExitStack

    def create_namespace(self, label: str) -> Namespace:
        namespace = Namespace(f"epochwall-{os.getpid()}-{label}", self.directory, self.cleanup)
        subprocess.run(["ip", "netns", "add", namespace.name], check=True)
        self.cleanup.callback(namespace.remove)
        namespace.run_ip("link set lo up")
        namespace.run_command("sysctl", "-q", "net.ipv6.conf.default.accept_dad=0")
        return namespace


@contextmanager
def open_testbed() -> Iterator[Testbed]:
    """Yields an empty testbed, and prints the end of each log if the body fails."""
    if os.geteuid() != 0:
        raise SystemExit("this script creates network namespaces, so it needs root")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with (
        tempfile.TemporaryDirectory(prefix="epochwall-") as directory,
        tempfile.TemporaryDirectory(prefix="epochwall-", dir="/dev/shm") as memory_directory,
        ExitStack() as cleanup,
    ):
        try:
            yield Testbed(Path(directory), Path(memory_directory), cleanup)
        except Exception:
            for log in sorted(Path(directory).glob("*.log"), key=lambda path: path.stat().st_mtime)[-8:]:
                lines = log.read_text(errors="replace").splitlines()[-12:]
                print(f"--- {log.name}", *lines, sep="\n", file=sys.stderr)
            raise
