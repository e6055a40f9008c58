"""The storm, alone and with faults."""

import contextlib
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed.dev_cluster import start_dev_cluster

from .common import (
    Record,
    connect_to_leader,
    format_percentiles,
    format_usage,
    generate_rules,
    kill_nodes,
    list_nodes,
    measure_wait,
    read_records,
    run_json,
    send_probe,
    start_node,
    write_records,
)

HOST_COUNT = "1000"
# The title, start and end in seconds of each period that is reported, and the events that cause it.
Period = tuple[str, int, int, list[Record]]


def format_outcome(report: Record) -> str:
    dropped = report["dropped_vm_seconds"]
    return f"failed {report['failed_operations']} violations {report['promise_violations']} dropped {dropped:.6g}"


def print_report(report: Record) -> None:
    names = {"narrow_ack": "narrow", "wide_ack": "wide", "stage": "stage", "cutover": "cutover", "cutover_gap": "gap"}
    for name, title in {**names, "schedule_lag": "lag"}.items():
        print(f"{title} {report[name + '_ms']['p50']:.2f}/{report[name + '_ms']['p99']:.2f}", end=" ")
    if throttled_count := sum(label["throttled_operations"] for label in report["labels"].values()):
        print(f"throttled {throttled_count}", end=" ")
    print(f"cpu {format_usage(report['usage'], 'mean_cpu_percent')}", end=" ")
    print(f"pss {format_usage(report['usage'], 'mean_pss_mib')} load {report['load_seconds']:.0f}", end=" ")
    print(format_outcome(report))


def measure_storm(binary: Path, arguments: list[str]) -> None:
    """Prints the report of a storm in one line. Arguments go to `bench fleet`."""
    print_report(run_json(binary, "bench", "fleet", "--scenario", "storm", *arguments))


def create_kill(start_s: int, outage_ms: int, target: str, name: str, disk: str = "current") -> list[Record]:
    kill = {"id": f"kill-{start_s}-{name}", "time_ms": start_s * 1000, "type": "kill", "target": target, "name": name}
    restart = {"id": f"after-{kill['id']}", "time_ms": start_s * 1000 + outage_ms, "type": "restart"}
    return [kill, {**restart, "kill": kill["id"], "disk": disk}]


def create_pause(start_s: int, duration_s: int, target: str, name: str) -> list[Record]:
    event = {"id": f"pause-{start_s}", "time_ms": start_s * 1000, "type": "pause", "target": target, "name": name}
    return [{**event, "duration_ms": duration_s * 1000}]


def replay_periods(binary: Path, arguments: list[str], periods: list[Period], policies: list[Record]) -> None:
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        workload, samples_file, cluster = (Path(parent, name) for name in ("workload", "samples.jsonl", "cluster"))
        scenario = ["--scenario", "storm", "--hosts", HOST_COUNT, "--duration", str(periods[-1][2])]
        subprocess.run([binary, "bench", "fleet", *scenario, "--write-workload", workload], check=True)
        events = read_records(workload / "events.jsonl") + [event for period in periods for event in period[3]]
        write_records(workload / "events.jsonl", sorted(events, key=lambda event: event["time_ms"]))
        write_records(workload / "policies.jsonl", read_records(workload / "policies.jsonl") + policies)
        options: list[str | Path] = ["--workload", workload, "--samples", samples_file, "--dir", cluster]
        with ThreadPoolExecutor() as executor:
            run = executor.submit(run_json, binary, "bench", "fleet", *options, "--relays", "3", *arguments)
            snapshot_times_s: set[float] = set()
            while not run.done():
                with contextlib.suppress(FileNotFoundError):
                    snapshot_times_s.update(path.stat().st_mtime for path in cluster.glob("data/store-?/snapshot"))
                time.sleep(0.5)
        report = run.result()
        samples = [sample for sample in read_records(samples_file) if sample["operation"] == "narrow_ack"]
    for title, start_s, end_s, _ in periods:
        period_samples = [sample for sample in samples if start_s * 1000 <= sample["time_ms"] < end_s * 1000]
        answered = [sample for sample in period_samples if sample["status"] != "refused" and not sample["is_overload"]]
        others = [sample["latency_ms"] for sample in answered if not sample["touches_faulty_host"]]
        print(f"{title}: {format_percentiles(others)}/{max(others):.0f}", end="")
        if touching := [sample["latency_ms"] for sample in answered if sample["touches_faulty_host"]]:
            print(f" touching {max(touching):.0f}", end="")
        if failed_count := sum(sample["status"] in ("refused", "failed") for sample in period_samples):
            print(f" failed {failed_count}", end="")
        print(end="; ")
    offsets_s = sorted(round(time_s - report["start_unix_time_ms"] / 1000) for time_s in snapshot_times_s)
    print(f"snapshots at {[offset_s for offset_s in offsets_s if offset_s >= 0]} s;", end=" ")
    print(format_outcome(report))


def measure_faults(binary: Path, arguments: list[str]) -> None:
    """Prints p50/p99/max of narrow changes after each of a series of faults. Arguments go to `bench fleet`."""
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        rules = generate_rules(binary, Path(parent, "rules"), 20_000)
    # A store builds a snapshot once its log has grown by half of the previous one.
    replacement = {"type": "replace_policy", "policy": "filler.rules", "rules": rules, "is_overload": True}
    replacements = [{"id": f"filler-{index}", "time_ms": 20_000 + 100 * index, **replacement} for index in range(40)]
    periods: list[Period] = [
        ("no fault", 0, 2, []),
        ("leader killed", 2, 7, create_kill(3, 2000, "store_leader", "current")),
        ("relay killed", 7, 11, create_kill(8, 1000, "relay", "relay-0")),
        ("relay silent", 11, 15, create_pause(12, 2, "relay", "relay-1")),
        ("every relay restarted", 15, 20, create_kill(16, 100, "relay", "all")),
        ("snapshot built", 20, 25, replacements),
        ("snapshot sent", 25, 30, create_kill(25, 100, "store_follower", "any", "empty")),
        ("host silent", 30, 38, create_pause(31, 7, "host", "host-500")),
        ("rack silent", 38, 47, create_pause(39, 7, "rack", "rack-20")),
    ]
    arguments = ["--store-argument=--snapshot-threshold-bytes=1048576", *arguments]
    replay_periods(binary, arguments, periods, [{"id": "filler.rules", "rules": []}])


def measure_leases(binary: Path, arguments: list[str]) -> None:
    """The same with a killed leader, a silent host and a 15 s store outage. Pass --lease-ms and --witnesses."""
    outage = [event for index in range(3) for event in create_kill(26, 15_000, "store_follower", f"store-{index}")]
    periods: list[Period] = [
        ("no fault", 0, 8, []),
        ("leader killed", 8, 12, create_kill(9, 1000, "store_leader", "current")),
        ("host silent", 12, 25, create_pause(13, 12, "host", "host-500")),
        ("store outage", 25, 46, outage),
        ("afterwards", 46, 50, []),
    ]
    replay_periods(binary, arguments, periods, [])


def measure_agent_restarts(binary: Path, arguments: list[str]) -> None:
    """Kills and restarts 20 agents in a storm, and times each until its gates are open. Arguments go to `dev up`."""
    with start_dev_cluster(binary, "--hosts", HOST_COUNT, *arguments) as cluster:
        bench: list[str | Path] = [binary, "bench", "fleet", "--cluster", cluster.directory]
        bench += ["--scenario", "storm", "--hosts", HOST_COUNT]
        run_json(*bench, "--duration", "0")
        nodes, api, delays_ms = list_nodes(cluster, "agent")[500:520], connect_to_leader(cluster), []
        first_revision = api.call("GET", "/v1/cluster")["revision"]
        faulty = ",".join(node["id"] for node in nodes)
        storm = threading.Thread(target=lambda: print_report(run_json(*bench, "--duration", "15", "--faulty", faulty)))
        storm.start()
        measure_wait("the storm runs", lambda: api.call("GET", "/v1/cluster")["revision"] > first_revision + 600)
        for node in nodes:
            host = node["id"]
            vms = [vm["id"] for vm in api.call("GET", f"/v1/vms?host={host}&migrating=false")["items"]]

            def are_gates_open(host: str = host, vms: list[str] = vms) -> bool:
                # The socket of the killed agent can still accept a probe, which then gets no reply.
                return all((send_probe(cluster, host, vm, timeout_s=0.01) or (False,))[0] for vm in vms)

            kill_time = time.monotonic()
            kill_nodes([node])
            start_node(node)
            measure_wait(f"the gates of {host} are open", are_gates_open)
            delays_ms.append((time.monotonic() - kill_time) * 1000)
            time.sleep(0.4)
        storm.join()
        print(f"from the kill until every gate is open: {format_percentiles(delays_ms)} ms")
