#!/usr/bin/env python3
"""Replays one workload directory with Epochwall binaries and their peers in turn, and prints every run as a table."""

import argparse
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

from fleet.common import Record

SERVER_NAMES = {"nats": "nats-server", "etcd": "etcd"}
FIGURES = {"narrow_ack_ms": "Narrow", "wide_ack_ms": "Wide", "stage_ms": "Staging", "schedule_lag_ms": "Driver's lag"}
# A run is clean if each of these is zero or absent.
PROBLEM_FIELDS = (
    "failed_operations",
    "promise_violations",
    "dropped_vm_seconds",
    "crashed_node_count",
    "timeout_count",
    "mismatch_count",
)


def parse_variant(text: str) -> tuple[str, Path]:
    name, separator, path = text.partition("=")
    if not (name and separator and Path(path).is_file() and os.access(path, os.X_OK)):
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=FILE with an executable FILE")
    return name, Path(path).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="a directory from `epochwall bench fleet --write-workload`")
    parser.add_argument("--epochwall", type=parse_variant, nargs="+", default=[], metavar="NAME=FILE")
    parser.add_argument("--bench-arguments", default="", help="more arguments for `epochwall bench fleet`")
    parser.add_argument("--peers", nargs="+", default=[], choices=["floor", *SERVER_NAMES])
    default_binary = Path(__file__).resolve().parents[1] / "benchmarks/fanout-peers/target/release/fanout-peers"
    parser.add_argument("--peers-binary", type=Path, default=default_binary, metavar="FILE")
    parser.add_argument("--server-directory", type=Path, help="holds nats-server and etcd, if PATH does not")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--reports", type=Path, metavar="FILE", help="append each whole report to this JSON Lines file")
    options = parser.parse_args()
    if not (options.epochwall or options.peers):
        parser.error("name at least one variant with --epochwall or --peers")
    if options.peers and not options.peers_binary.is_file():
        parser.error(f"{options.peers_binary} does not exist; build benchmarks/fanout-peers or pass --peers-binary")
    if options.rounds < 1:
        parser.error(f"--rounds {options.rounds} is below 1")
    return options


def list_commands(options: argparse.Namespace) -> list[tuple[str, list[str | Path]]]:
    bench_arguments = ["bench", "fleet", "--json", *shlex.split(options.bench_arguments)]
    commands: list[tuple[str, list[str | Path]]] = [
        (name, [binary, *bench_arguments]) for name, binary in options.epochwall
    ]
    for peer in options.peers:
        command: list[str | Path] = [options.peers_binary.resolve(), peer]
        if options.server_directory and peer in SERVER_NAMES:
            command += ["--server-binary", options.server_directory.resolve() / SERVER_NAMES[peer]]
        commands.append((peer, command))
    return [(name, [*command, "--workload", options.workload]) for name, command in commands]


def run_variant(command: list[str | Path]) -> tuple[Record, list[str]]:
    """Returns the report, which is empty if the run printed none, and the run's problems."""
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    report: Record = json.loads(result.stdout) if result.stdout else {}
    problems = [f"{field} {report[field]}" for field in PROBLEM_FIELDS if report.get(field, 0) != 0]
    if result.returncode != 0:
        problems.append(f"exit status {result.returncode}")
        print(result.stderr[-1000:], file=sys.stderr)
    return report, problems


def format_summary(summary: Record | None) -> str:
    return " / ".join(f"{summary[name]:.1f}" for name in ("p50", "p99", "max")) if summary and summary["count"] else ""


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> int:
    options = parse_options()
    header = ["Round", "Variant", *FIGURES.values(), "Load average before", "Problems"]
    print("Milliseconds, p50 / p99 / max.\n")
    print_row(header)
    print_row(["---"] * len(header))
    has_problems = False
    for round_number in range(1, options.rounds + 1):
        for name, command in list_commands(options):
            load_average = os.getloadavg()[0]
            report, problems = run_variant(command)
            has_problems |= bool(problems)
            figures = [format_summary(report.get(field)) for field in FIGURES]
            print_row([str(round_number), name, *figures, f"{load_average:.1f}", ", ".join(problems) or "None"])
            if options.reports:
                with options.reports.open("a") as file:
                    print(json.dumps({"round": round_number, "variant": name, "report": report}), file=file)
    return int(has_problems)


if __name__ == "__main__":
    sys.exit(main())
