#!/usr/bin/env python3
"""Runs `bench fleet --swarm --scenario region`, and prints where the time goes as Markdown tables.

Unknown arguments go to the benchmark. A profile needs `perf`, the right to sample the kernel, and a binary that was
built with RUSTFLAGS=-Cforce-frame-pointers=yes. It slows its phase down, so profile a repeat of a phase that you time.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from fleet.common import Record
from fleet.hardware import measure_disk, measure_loopback
from fleet.profiling import record_profile, summarize_profile

PROFILE_SECONDS = 2.0
PROFILE_DELAY_SECONDS = 3.0
# A narrow change is one sync, and the round trips from the client, to a follower and to a relay.
ROUND_TRIPS_PER_CHANGE = 3


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, default=Path("target/release/epochwall"))
    parser.add_argument("--hosts", type=int, default=100_000)
    parser.add_argument(
        "--profile",
        type=int,
        nargs="+",
        default=[],
        metavar="NUMBER",
        help="profile the leader in these phases, counted from 1, or with 0 in the load of the VMs",
    )
    parser.add_argument("--load-profile-delay", type=float, default=60.0, metavar="SECONDS")
    parser.add_argument("--results", type=Path, metavar="FILE", help="also write every figure to this JSON file")
    return parser.parse_known_args()


def read_store_counters(directory: Path) -> dict[str, tuple[int, int]]:
    """Returns each running store node's pid, and the bytes that it has written to disk."""
    nodes = [node for node in json.loads((directory / "cluster.json").read_text())["nodes"] if node["role"] == "store"]
    counters = {}
    for node in nodes:
        try:
            counters[node["id"]] = (node["pid"], int(Path(f"/proc/{node['pid']}/io").read_text().split()[11]))
        except OSError:
            continue
    return counters


def profile_leader(binary: Path, directory: Path, delay_seconds: float, path: Path) -> None:
    manifest = json.loads((directory / "cluster.json").read_text())
    variables = {
        "EPOCHWALL_API": ",".join(manifest["api"]),
        "EPOCHWALL_TOKEN": manifest["token"],
        "EPOCHWALL_CA_FILE": manifest["ca_file"],
    }
    start_time = time.monotonic()
    status = subprocess.run([binary, "cluster", "status", "--json"], env=variables, capture_output=True, check=False)
    time.sleep(max(0, start_time + delay_seconds - time.monotonic()))
    leader = json.loads(status.stdout or "{}").get("leader")
    if store := read_store_counters(directory).get(leader):
        record_profile(store[0], PROFILE_SECONDS, path)
    else:
        print(f"warning: no leader to profile: {status.stderr!r}", file=sys.stderr)


def run_benchmark(options: argparse.Namespace, arguments: list[str], directory: Path) -> Record:
    results: Record = {"hardware": measure_disk(directory) | measure_loopback()}
    cluster, samples_file = directory / "cluster", directory / "samples.jsonl"
    command = [options.binary, "bench", "fleet", "--swarm", "--scenario", "region", "--hosts", str(options.hosts)]
    command += ["--json", "--dir", cluster, "--samples", samples_file, *arguments]
    profilers, start_time = [], time.monotonic()
    with (directory / "report.json").open("w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        for line in process.stderr or []:
            print(f"{time.monotonic() - start_time:.0f} s: {line}", end="", file=sys.stderr)
            if line.startswith("Every gate is open"):
                results["load_disk_bytes"] = sum(size for _, size in read_store_counters(cluster).values())
            match = re.match(r"Phase (\d+) of|Placing the VMs", line)
            if match and (number := int(match[1] or 0)) in options.profile:
                delay_seconds = PROFILE_DELAY_SECONDS if number else options.load_profile_delay
                profile_arguments = (options.binary, cluster, delay_seconds, directory / f"{number}.perf")
                profilers.append(threading.Thread(target=profile_leader, args=profile_arguments))
                profilers[-1].start()
        results["exit_status"] = process.wait()
    for profiler in profilers:
        profiler.join()
    if not (report := (directory / "report.json").read_text()):
        sys.exit(f"the benchmark exited with status {process.returncode} and no report")
    results["report"] = json.loads(report)
    results["profiles"] = {path.stem: summarize_profile(path) for path in sorted(directory.glob("*.perf"))}
    real_hosts = {node["id"] for node in json.loads((cluster / "cluster.json").read_text())["nodes"]}
    samples = [json.loads(line) for line in samples_file.read_text().splitlines()]
    results["tails"] = [describe_tail(phase, samples, real_hosts) for phase in results["report"]["phases"]]
    return results


def describe_tail(phase: Record, samples: list[Record], real_hosts: set[str]) -> Record:
    """Compares the slowest 1% of a phase's acknowledged narrow changes with all of them."""
    start_ms, end_ms = phase["start_seconds"] * 1e3, (phase["start_seconds"] + phase["seconds"]) * 1e3
    samples = [sample for sample in samples if start_ms <= sample["time_ms"] < end_ms]
    narrow = [sample for sample in samples if sample["operation"] == "narrow_ack" and sample["status"] == "succeeded"]
    narrow.sort(key=lambda sample: float(sample["latency_ms"]))

    def has_real_last_host(sample: Record) -> bool:
        match = re.search(r"\bhost;dur=[\d.]+;desc=([\w.-]+)", sample.get("server_timing", ""))
        return bool(match and match[1] in real_hosts)

    def describe_changes(changes: list[Record]) -> Record:
        return {
            "median_vm_count": statistics.median(change["vm_count"] for change in changes),
            "real_last_host_percent": round(100 * statistics.mean(map(has_real_last_host, changes))),
            # Few intervals mean that stalls made the tail, and many that single changes were slow.
            "interval_count": len({change["time_ms"] // 100 for change in changes}),
        }

    return (
        {"all": describe_changes(narrow), "tail": describe_changes(narrow[len(narrow) * 99 // 100 :])} if narrow else {}
    )


def print_table(title: str, columns: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n### {title}\n\n| {columns} |\n|{'---|' * (columns.count('|') + 1)}")
    for row in rows:
        print("| " + " | ".join(f"{cell:.4g}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def format_figures(figures: dict[str, float], count: int = 8) -> str:
    largest = sorted(figures.items(), key=lambda item: -item[1])[:count]
    return ", ".join(f"{name} {value:.3g}" for name, value in largest if value >= 0.005)


def print_limits(results: Record) -> None:
    hardware, report = results["hardware"], results["report"]
    change_ms = hardware["sync_ms"] + ROUND_TRIPS_PER_CHANGE * hardware["round_trip_ms"]
    disk_bytes, body_bytes = results["load_disk_bytes"], report["load_usage"]["swarm"]["counts"]["store_bytes"]
    disk_rate, link_rate = hardware["disk_bytes_per_second"], hardware["link_bytes_per_second"]
    store_count = report["usage"]["store"]["process_count"]
    print_table(
        "Limits",
        "Step | Limit | Counted as",
        [
            [
                "A change, up to its last relay",
                f"{change_ms:.2f} ms",
                f"A sync of {hardware['sync_ms']:.2f} ms and "
                f"{ROUND_TRIPS_PER_CHANGE} round trips of {hardware['round_trip_ms']:.3f} ms",
            ],
            [
                "The load",
                f"{max(disk_bytes / disk_rate, body_bytes / link_rate / store_count):.1f} s",
                f"The longer of {disk_bytes / 1e9:.1f} GB to disk at {disk_rate / 1e9:.2f} GB/s, "
                f"and {body_bytes / 1e9:.1f} GB to the relays "
                f"at {link_rate / 1e9:.2f} GB/s from each store node",
            ],
        ],
    )


def print_tables(results: Record) -> None:
    report = results["report"]
    phases = [(f"{number}. {phase['name']}", phase) for number, phase in enumerate(report["phases"], 1)]
    print_limits(results)
    print_table(
        "Rates",
        "Phase | Offered/s | Accepted/s | Failed | Narrow p50; p99, ms | Idle after, s | Busiest swarm thread | Cores",
        (
            [
                name,
                phase["offered_per_second"],
                phase["accepted_per_second"],
                phase["failed_operations"],
                "{p50:.1f}; {p99:.1f}".format(**phase["narrow_ack_ms"]) if "narrow_ack_ms" in phase else "",
                phase["recovery_seconds"] or "",
                f"{phase.get('swarm', {}).get('max_busy_percent', 0):.0f}%",
                format_figures({role: usage["cores"] for role, usage in phase["usage"].items()}, 12),
            ]
            for name, phase in phases
        ),
    )
    spreads = [
        ("First lease", report["swarm"]["first_leases"]),
        ("Load: last gate", report["swarm"]["last_gate_openings"]),
    ]
    spreads += [
        (f"{name}: {label}", spread)
        for name, phase in phases
        for label, spread in phase.get("wide_changes", {}).items()
    ]
    keys = ["host_count", "last_relay_ms", "p50_ms", "p90_ms", "last_ms", "ack_ms"]
    print_table(
        "When the hosts had finished, ms",
        "Step | Hosts | Last relay | 50% | 90% | Last | Acknowledged",
        ([name, *(spread.get(key, "") for key in keys)] for name, spread in spreads),
    )
    print_table(
        "Narrow changes by hop, ms",
        "Phase | Typical | Slowest 1% | All changes; the slowest 1%",
        (
            [
                name,
                format_figures(hops["median"]["hops_ms"]),
                format_figures(hops["tail"]["hops_ms"]),
                "; ".join(format_figures(figures) for figures in tail.values()),
            ]
            for (name, phase), tail in zip(phases, results["tails"], strict=True)
            if (hops := phase["hops"].get("narrow_ack_ms"))
        ),
    )
    for number, profile in results["profiles"].items():
        rows = [[f"Threads `{name}`", format_figures(figures)] for name, figures in profile["threads"].items()]
        rows += [[key, format_figures(profile[key], 20)] for key in ("inclusive", "innermost", "lock_waits")]
        print_table(f"The leader in phase {number}", "Part | Mean number of threads", rows)
    names = ["load_seconds", "failed_operations", "promise_violations", "dropped_vm_seconds", "crashed_node_count"]
    print("\n" + ", ".join(f"{name} {report[name]}" for name in names))


def main() -> None:
    options, arguments = parse_options()
    with tempfile.TemporaryDirectory(prefix="epochwall-time-table-") as directory:
        results = run_benchmark(options, arguments, Path(directory))
    if options.results:
        options.results.write_text(json.dumps(results))
    print_tables(results)
    sys.exit(results["exit_status"])


if __name__ == "__main__":
    main()
