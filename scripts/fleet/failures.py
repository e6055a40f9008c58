"""The production scenario with failing nodes: the slowest change in each period, and the traffic that was lost."""

import re
import subprocess
import tempfile
from pathlib import Path

from .common import Record, format_percentiles, read_records, run_json, write_records
from .storm import HOST_COUNT, Period, create_kill, create_pause, format_outcome

# The length of a stall and of the time between two, in milliseconds.
STALL_PATTERNS = [(900, 100), (3000, 1000), (6000, 1000)]


def create_stalls(start_s: int, end_s: int, target: str, name: str, pattern: tuple[int, int]) -> list[Record]:
    event = {"type": "pause", "target": target, "name": name, "duration_ms": pattern[0]}
    times_ms = range(start_s * 1000, end_s * 1000 - pattern[0] + 1, sum(pattern))
    return [{**event, "id": f"stall-{name}-{time_ms}", "time_ms": time_ms} for time_ms in times_ms]


def format_latencies(samples: list[Record]) -> str:
    latencies = [sample["latency_ms"] for sample in samples]
    return f"{format_percentiles(latencies)}/{max(latencies):.0f} ({len(latencies)})" if latencies else "-"


def describe_losses(log_file: Path) -> str:
    """Reads the agent's JSON log, which gives the length of a lapse only if the session survived it."""
    log = log_file.read_text()
    lapses = re.findall(r'"outage":"([0-9.]+)(m?s)"', log)
    seconds = sum(float(value) / (1000 if unit == "ms" else 1) for value, unit in lapses)
    return f"lost its session {log.count('session ended')} times, and besides had no lease for {seconds:.1f} s"


def replay_failures(binary: Path, arguments: list[str], periods: list[Period], ill_hosts: list[str]) -> None:
    """Prints p50/p99/max and the count of each period's changes. `touching` ones are on a host that has failed."""
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        workload, samples_file, cluster = (Path(parent, name) for name in ("workload", "samples.jsonl", "cluster"))
        scenario = ["--scenario", "production", "--hosts", HOST_COUNT, "--duration", str(periods[-1][2])]
        subprocess.run([binary, "bench", "fleet", *scenario, "--write-workload", workload], check=True)
        events = read_records(workload / "events.jsonl") + [event for period in periods for event in period[3]]
        write_records(workload / "events.jsonl", sorted(events, key=lambda event: event["time_ms"]))
        options: list[str | Path] = ["--workload", workload, "--samples", samples_file, "--dir", cluster]
        options += ["--relays", "3", "--tenant-changes-per-second", "10000", "--agent-argument=--log-format=json"]
        report = run_json(binary, "bench", "fleet", *options, *arguments)
        samples = [sample for sample in read_records(samples_file) if not sample["is_overload"]]
        losses = {host: describe_losses(cluster / "logs" / f"{host}.log") for host in ill_hosts}
    for title, start_s, end_s, _ in periods:
        period = [sample for sample in samples if start_s * 1000 <= sample["time_ms"] < end_s * 1000]
        changes = [sample for sample in period if sample["operation"] in ("narrow_ack", "wide_ack")]
        changes = [sample for sample in changes if sample["status"] != "refused"]
        groups = {
            "narrow": [sample for sample in changes if sample["operation"] == "narrow_ack"],
            "wide": [sample for sample in changes if sample["operation"] == "wide_ack"],
            "touching": [sample for sample in changes if sample["touches_faulty_host"]],
            "others": [sample for sample in changes if not sample["touches_faulty_host"]],
        }
        names = list(groups) if groups["touching"] else ["narrow", "wide"]
        failed_count = sum(sample["status"] in ("refused", "failed") for sample in period)
        print(f"{title}:", *(f"{name} {format_latencies(groups[name])};" for name in names), f"failed {failed_count}")
    for host, loss in losses.items():
        print(host, loss)
    print(format_outcome(report))


def measure_failures(binary: Path, arguments: list[str]) -> None:
    """Fails the leader, relays, a host and a rack in turn, under production load. Arguments go to `bench fleet`."""
    periods: list[Period] = [
        ("no fault", 0, 8, []),
        ("leader killed", 8, 14, create_kill(9, 2000, "store_leader", "current")),
        ("leader paused", 14, 20, create_pause(15, 3, "store_leader", "current")),
        ("relay killed", 20, 25, create_kill(21, 1000, "relay", "relay-0")),
        ("relay paused", 25, 30, create_pause(26, 3, "relay", "relay-1")),
        ("relay stuttering", 30, 36, create_stalls(31, 35, "relay", "relay-2", (200, 200))),
        ("every relay restarted", 36, 44, create_kill(37, 100, "relay", "all")),
        ("host silent", 44, 53, create_pause(45, 7, "host", "host-500")),
        ("rack silent", 53, 63, create_pause(54, 7, "rack", "rack-20")),
    ]
    replay_failures(binary, arguments, periods, [])


def measure_ill_hosts(binary: Path, arguments: list[str]) -> None:
    """Makes three hosts stall again and again from 8 s on, under production load. Arguments go to `bench fleet`."""
    patterns = {f"host-{300 * index}": pattern for index, pattern in enumerate(STALL_PATTERNS, 1)}
    stalls = [event for host, pattern in patterns.items() for event in create_stalls(8, 60, "host", host, pattern)]
    periods: list[Period] = [("no fault", 0, 8, []), ("first 15 s", 8, 23, stalls), ("afterwards", 23, 60, [])]
    replay_failures(binary, arguments, periods, list(patterns))
