"""Times `epochwall bench classify` and DPDK's rte_acl alternately on the cases of generate.py, comparing all matches.

Prints a Markdown table. It needs Debian's libdpdk-dev, gcc and pkg-config.
"""

import argparse
import json
import os
import resource
import select
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import rules

Report = dict[str, Any]

# rte_acl trades memory for speed through rte_acl_config.max_size; either value can be the faster.
PEER_MAX_SIZES_MB = (0, 1024)
# Without a peer, this many headers of each trace are checked by a linear scan.
SCANNED_HEADER_COUNT = 200


@dataclass(frozen=True)
class Settings:
    epochwall: Path
    peer_program: Path
    matches_path: Path
    run_count: int
    duration_ms: int
    build_timeout_s: int
    peer_memory_gb: int


@dataclass(frozen=True)
class Peer:
    process: subprocess.Popen[str]
    build_report: Report

    def measure_trace(self, settings: Settings, trace_path: Path) -> float:
        assert self.process.stdin and self.process.stdout
        print(trace_path, settings.matches_path, settings.duration_ms, sep="\n", file=self.process.stdin, flush=True)
        return float(json.loads(self.process.stdout.readline())["packets_per_second"])


def compile_peer(output_path: Path) -> None:
    flags = subprocess.check_output(["pkg-config", "--cflags", "libdpdk"], text=True).split()
    source_path = Path(__file__).with_name("rte_acl_peer.c")
    options = ["-O3", "-Wall", "-Wextra", *flags, "-march=native", "-lrte_acl", "-lrte_eal"]
    subprocess.check_call(["gcc", str(source_path), "-o", str(output_path), *options])


@contextmanager
def start_peer(settings: Settings, arguments: Sequence[str]) -> Iterator[Peer | None]:
    """Yields None if the build fails or exceeds its time or memory limit."""
    command = [str(settings.peer_program), *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            resource.prlimit(process.pid, resource.RLIMIT_DATA, (settings.peer_memory_gb << 30,) * 2)
            is_readable = select.select([process.stdout], [], [], settings.build_timeout_s)[0]
            line = process.stdout.readline() if is_readable else ""
            if not line:
                # A build that continued would share the core with the measurements.
                process.kill()
                process.wait()
            yield Peer(process, json.loads(line)) if line else None
        finally:
            process.kill()


def measure_epochwall(settings: Settings, rule_paths: Sequence[Path], trace_path: Path) -> Report:
    command = [settings.epochwall, "bench", "classify", "--json", "--duration-ms", settings.duration_ms]
    command += ["--rules", *rule_paths, "--trace", trace_path, "--matches", settings.matches_path]
    return dict(json.loads(subprocess.check_output(list(map(str, command)))))


def check_by_linear_scan(rule_paths: Sequence[Path], trace_path: Path, matches: str) -> None:
    policies = [rules.read_rules(path) for path in rule_paths]
    for line, match in zip(trace_path.read_text().splitlines()[:SCANNED_HEADER_COUNT], matches.split(), strict=False):
        *header, policy_index = map(int, line.split())
        if rules.find_match(policies[policy_index], header) != int(match):
            raise SystemExit(f"{trace_path}: match {match} is wrong for header {line}")


def compare_trace(
    settings: Settings, rule_paths: Sequence[Path], trace_path: Path, peers: Sequence[Peer]
) -> tuple[list[Report], list[float]]:
    """Returns, for each run, Epochwall's report and the rate of the fastest peer."""
    reports, peer_rates = [], []
    for _ in range(settings.run_count):
        reports.append(measure_epochwall(settings, rule_paths, trace_path))
        matches = settings.matches_path.read_text()
        rates = []
        for peer in peers:
            rates.append(peer.measure_trace(settings, trace_path))
            if settings.matches_path.read_text() != matches:
                raise SystemExit(f"{trace_path}: the matches of Epochwall and rte_acl differ")
        if peers:
            peer_rates.append(max(rates))
    if not peers:
        check_by_linear_scan(rule_paths, trace_path, matches)
    return reports, peer_rates


def format_rates(rates: Sequence[float]) -> str:
    return f"{statistics.median(rates) / 1e6:.1f} ({min(rates) / 1e6:.1f})" if rates else "no build"


def compare_case(settings: Settings, directory: Path) -> list[float]:
    """Prints one row per trace, and returns the ratios of the median rates."""
    rule_paths = sorted(directory.glob("*.rules"))
    ratios = []
    with ExitStack() as stack:
        candidates = [
            stack.enter_context(start_peer(settings, [str(max_size_mb), layout, *map(str, rule_paths)]))
            for layout in (("separate", "combined") if len(rule_paths) > 1 else ("separate",))
            for max_size_mb in PEER_MAX_SIZES_MB
        ]
        peers = [peer for peer in candidates if peer]
        peer_build_ms = min((peer.build_report["build_ms"] for peer in peers), default=None)
        for trace_path in sorted(directory.glob("*.trace")):
            reports, peer_rates = compare_trace(settings, rule_paths, trace_path, peers)
            rates = [report["packets_per_second"] for report in reports]
            if peers:
                ratios.append(statistics.median(rates) / statistics.median(peer_rates))
            cells = [
                f"{directory.parent.name}/{directory.name}",
                trace_path.stem,
                format_rates(rates),
                format_rates(peer_rates),
                f"{ratios[-1]:.2f}" if peers else "",
                f"{statistics.median(report['build_ms'] for report in reports):.2f}",
                f"{peer_build_ms:.0f}" if peers else "",
                f"{reports[0]['index_bytes'] / reports[0]['rule_count']:.1f}",
            ]
            print("|", " | ".join(cells), "|", flush=True)
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case_directory", type=Path, help="the output directory of generate.py")
    parser.add_argument("--cases", default="*/*", help="a glob of <group>/<case>")
    parser.add_argument("--epochwall", type=Path, default=Path("target/release/epochwall"))
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--duration-ms", type=int, default=100, help="per run and instruction set")
    parser.add_argument("--build-timeout-s", type=int, default=120, help="for each build of rte_acl")
    parser.add_argument("--peer-memory-gb", type=int, default=8, help="for each rte_acl process")
    arguments = parser.parse_args()
    directories = sorted(arguments.case_directory.glob(arguments.cases))
    if not directories:
        sys.exit(f"no case in {arguments.case_directory} matches {arguments.cases}")

    os.sched_setaffinity(0, {arguments.core})
    ratios_by_group: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as temporary_directory:
        settings = Settings(
            epochwall=arguments.epochwall,
            peer_program=Path(temporary_directory, "rte_acl_peer"),
            matches_path=Path(temporary_directory, "matches"),
            run_count=arguments.run_count,
            duration_ms=arguments.duration_ms,
            build_timeout_s=arguments.build_timeout_s,
            peer_memory_gb=arguments.peer_memory_gb,
        )
        compile_peer(settings.peer_program)
        print("Rates are millions of packets per second: the median run, then the worst.\n")
        print("| Case | Trace | Epochwall | rte_acl | Ratio | Build, ms | rte_acl build, ms | Bytes per rule |")
        print("|---" * 8 + "|")
        for directory in directories:
            ratios_by_group[directory.parent.name] += compare_case(settings, directory)
    print()
    for group, ratios in ratios_by_group.items():
        if ratios:
            print(f"{group}: geometric mean {statistics.geometric_mean(ratios):.2f}, lowest ratio {min(ratios):.2f}")


if __name__ == "__main__":
    main()
