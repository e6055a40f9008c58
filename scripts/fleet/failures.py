"""The production scenario with failing nodes: the slowest change in each period, and the traffic that was lost."""

import re
import subprocess
import tempfile
from pathlib import Path

from .common import Record, format_percentiles, read_records, run_json, write_records
from .link_cuts import apply_link_cuts, create_link_cut, restart_in_network_namespace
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


def print_slowest_change(samples: list[Record]) -> None:
    if sample := max(samples, key=lambda sample: sample["latency_ms"], default=None):
        timing = sample.get("server_timing", f"status {sample['status']}")
        print(f"    {sample['latency_ms']:.0f} at {sample['time_ms']:.0f} ms,", sample["label"], timing)


def describe_store_logs(cluster: Path) -> str:
    logs = "".join(path.read_text() for path in cluster.glob("logs/store-*.log"))
    hosts = sorted(set(re.findall(r"host is on probation.* host=(\S+)", logs)))
    return f"leaders {logs.count('INFO leading ')}; on probation: {', '.join(hosts) or 'none'}"


def replay_failures(binary: Path, arguments: list[str], periods: list[Period]) -> None:
    """Prints p50/p99/max and the count of each period's changes. `touching` ones are on a host that has failed.

    The slowest edit and the slowest replacement of a policy follow, each with its hops."""
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        workload, samples_file, cluster = (Path(parent, name) for name in ("workload", "samples.jsonl", "cluster"))
        scenario = ["--scenario", "production", "--hosts", HOST_COUNT, "--duration", str(periods[-1][2])]
        subprocess.run([binary, "bench", "fleet", *scenario, "--write-workload", workload], check=True)
        events = read_records(workload / "events.jsonl") + [event for period in periods for event in period[3]]
        cuts = [event for event in events if event["type"] == "link_cut"]
        events = [event for event in events if event["type"] != "link_cut"]
        write_records(workload / "events.jsonl", sorted(events, key=lambda event: event["time_ms"]))
        options: list[str | Path] = ["--workload", workload, "--samples", samples_file, "--dir", cluster]
        options += ["--relays", "3", "--tenant-changes-per-second", "10000"]
        report = run_json(
            binary, "bench", "fleet", *options, *arguments, on_replay_start=lambda: apply_link_cuts(cluster, cuts)
        )
        samples = [sample for sample in read_records(samples_file) if not sample["is_overload"]]
        log_summary = describe_store_logs(cluster)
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
        for is_replacement in (False, True):
            print_slowest_change([sample for sample in changes if ("replace" in sample["label"]) == is_replacement])
    print(f"{log_summary}; VM-seconds dropped by the failed hosts: {report['faulty_dropped_vm_seconds']:.0f}")
    print(format_outcome(report), *report["failure_examples"][:3], sep="\n")


def list_failure_periods() -> list[Period]:
    return [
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


def measure_failures(binary: Path, arguments: list[str]) -> None:
    """Fails the leader, relays, a host and a rack in turn, under production load. Arguments go to `bench fleet`."""
    replay_failures(binary, arguments, list_failure_periods())


def measure_failure_control(binary: Path, arguments: list[str]) -> None:
    """The same events and periods without any fault."""
    replay_failures(binary, arguments, [(*period[:3], []) for period in list_failure_periods()])


def measure_link_cuts(binary: Path, arguments: list[str]) -> None:
    """Cuts the links of the leader and of a relay in turn, as root. Arguments go to `bench fleet`."""
    restart_in_network_namespace()
    periods: list[Period] = [
        ("no fault", 0, 5, []),
        ("relay cut off from the stores", 5, 12, create_link_cut(5, 6, "relay-0", "store")),
        ("leader cut off from the relays", 12, 20, create_link_cut(15, 3, "leader", "relay")),
        ("leader cut off", 20, 26, create_link_cut(22, 3, "leader", "store", "relay", "witness", "agent")),
    ]
    replay_failures(binary, arguments, periods)


def measure_ill_hosts(binary: Path, arguments: list[str]) -> None:
    """Makes three hosts stall again and again from 8 s on, under production load. Arguments go to `bench fleet`."""
    replay_stalls(binary, arguments, STALL_PATTERNS)


def measure_ill_host(binary: Path, arguments: list[str]) -> None:
    """The same with one host, which is 0.1% of the fleet."""
    replay_stalls(binary, arguments, STALL_PATTERNS[:1])


def replay_stalls(binary: Path, arguments: list[str], stall_patterns: list[tuple[int, int]]) -> None:
    patterns = {f"host-{300 * index}": pattern for index, pattern in enumerate(stall_patterns, 1)}
    stalls = [event for host, pattern in patterns.items() for event in create_stalls(8, 60, "host", host, pattern)]
    periods: list[Period] = [("no fault", 0, 8, []), ("first 15 s", 8, 23, stalls), ("afterwards", 23, 60, [])]
    replay_failures(binary, arguments, periods)
