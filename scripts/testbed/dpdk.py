"""Runs DPDK programs as a frame generator, a sink or an unfiltered vhost-user back end. They need no huge pages."""

import os
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

from .namespaces import Argument, check_condition, stop_process, wait_until

EAL_OPTIONS = ("--no-pci", "--no-huge", "-m", "512", "--no-shconf", "--no-telemetry")


class InteractiveProcess:
    """A program that prints `prompt` before it reads each command."""

    def __init__(self, log: Path, cleanup: ExitStack, prompt: str, command: list[Argument]) -> None:
        self.log, self.prompt, self.command_count = log, prompt, 0
        with log.open("wb") as output, log.with_suffix(".errors.log").open("wb") as errors:
            self.process = subprocess.Popen(
                ["stdbuf", "-o0", *map(str, command)],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=errors,
                env={**os.environ, "RUNTIME_DIRECTORY": str(log.parent)},
                bufsize=0,
            )
        cleanup.callback(stop_process, self.process)

    def wait_for_prompt(self) -> str:
        """Returns the output of the last command."""

        def has_prompt() -> bool:
            check_condition(self.process.poll() is None, f"the {self.log.stem} has exited; see {self.log.name}")
            return self.log.read_text().count(self.prompt) > self.command_count

        wait_until(has_prompt, f"the {self.log.stem} is ready", timeout_s=120)
        return self.log.read_text().split(self.prompt)[self.command_count]

    def start_command(self, command: str) -> None:
        self.wait_for_prompt()
        assert self.process.stdin is not None
        self.process.stdin.write(f"{command}\n".encode())
        self.command_count += 1

    def run_command(self, command: str) -> str:
        self.start_command(command)
        return self.wait_for_prompt()


class Testpmd(InteractiveProcess):
    def __init__(self, log: Path, cleanup: ExitStack, core: int, devices: list[str], *options: str) -> None:
        """Forwards on `core` once it is started. Its command thread runs where this script does."""
        control_cores = ",".join(map(str, os.sched_getaffinity(0)))
        command: list[Argument] = [
            *("dpdk-testpmd", f"--lcores=0@({control_cores}),1@{core}", *EAL_OPTIONS),
            *(f"--vdev={device}" for device in devices),
            *("--", "--interactive", "--no-mlockall", "--no-flush-rx", "--disable-link-check", "--burst=64"),
            # Other threads would print events inside the prompt.
            *("--mask-event=all", "--total-num-mbufs=16384", *options),
        ]
        super().__init__(log, cleanup, "testpmd> ", command)

    def start_forwarding(self) -> None:
        self.run_command("start")

    def stop_forwarding(self) -> int:
        """Returns the number of frames that all ports have received since the forwarding started."""
        return int(re.findall(r"RX-packets: (\d+)", self.run_command("stop"))[-1])


def build_generator(output_directory: Path) -> Path:
    source, executable = Path(__file__).with_name("dpdk_generator.c"), output_directory / "dpdk_generator"
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "libdpdk"], text=True).split()
    subprocess.run(["cc", "-O2", "-Wall", "-Wextra", source, "-o", executable, *flags], check=True)
    return executable


class Generator(InteractiveProcess):
    def __init__(
        self, executable: Path, cleanup: ExitStack, core: int, device: str, trace_file: Path, queue_size: int
    ) -> None:
        command: list[Argument] = [executable, f"--lcores=0@{core}", *EAL_OPTIONS, f"--vdev={device}"]
        log = executable.with_name("generator.log")
        super().__init__(log, cleanup, "generator> ", [*command, "--", trace_file, queue_size])

    def start_sending(self, packets_per_s: float, duration_s: float) -> None:
        self.start_command(f"{packets_per_s} {duration_s}")

    def wait_for_counts(self) -> tuple[int, int]:
        """Returns the number of frames that were offered, and of those that the ring had room for."""
        offered_count, sent_count = map(int, self.wait_for_prompt().split())
        return offered_count, sent_count
