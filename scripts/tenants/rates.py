"""The rate of changes that all tenants together can make, and what happens beyond it."""

import argparse
import contextlib
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

from fleet.common import Record, read_records, run_json
from testbed.dev_cluster import DevCluster, start_dev_cluster

from .neighbors import compute_p99

TIMEOUT_MS = 10_000
RATE_QUOTA = 100_000


def set_agent_nice(cluster: DevCluster, nice: int) -> None:
    for node in cluster.read_nodes("agent"):
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, int(thread.name), nice)


def print_results(report: Record, samples: list[Record], seconds: int) -> None:
    for status in ("succeeded", "refused", "failed"):
        latencies = [sample["latency_ms"] for sample in samples if sample["status"] == status]
        if len(latencies) > 1:
            percentiles = f"{statistics.median(latencies):.0f}/{compute_p99(latencies):.0f}"
            print(f" {status} {len(latencies) / seconds:.0f}/s in {percentiles} ms;", end="")
    cores = {role: usage["mean_cpu_percent"] * usage["process_count"] / 100 for role, usage in report["usage"].items()}
    cores["driver"] = report["driver_cpu_percent"] / 100
    print(" cores", *(f"{role} {cores[role]:.1f}" for role in ("store", "relay", "agent", "driver")), end="; ")
    print(f"dropped {report['dropped_vm_seconds']:g}; violations", report["violation_examples"], flush=True)


def measure_rates(binary: Path, arguments: list[str]) -> bool:
    """Offers rule changes at each rate. Fails if a call times out, traffic is dropped or a promise is violated."""
    parser = argparse.ArgumentParser(prog="rates", description=measure_rates.__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[3000, 6000, 10_000], help="in changes per second")
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--seconds", type=int, default=10)
    # The scheduler shares saturated cores equally among threads, and the agents have nearly all of those.
    parser.add_argument("--agent-nice", type=int, default=15, help="keeps the agents from starving the other nodes")
    options, driver_arguments = parser.parse_known_args(arguments)
    is_met = True
    for rate in options.rates:
        with (
            tempfile.TemporaryDirectory(prefix="epochwall-") as parent,
            start_dev_cluster(binary, "--hosts", str(options.hosts), "--relays", "2", is_quiet=True) as cluster,
        ):
            workload, samples_file = Path(parent, "workload"), Path(parent, "samples.jsonl")
            scenario = f"--scenario production --edits-only --hosts {options.hosts} --duration {options.seconds}"
            command = ["bench", "fleet", *scenario.split(), "--changes-per-second", str(rate), "--write-workload"]
            subprocess.run([binary, *command, workload], check=True)
            set_agent_nice(cluster, options.agent_nice)
            limits = f"--timeout-ms {TIMEOUT_MS} --tenant-changes-per-second {RATE_QUOTA}".split()
            paths: list[str | Path] = [
                "--cluster",
                cluster.directory,
                "--workload",
                workload,
                "--samples",
                samples_file,
            ]
            report = run_json(binary, "bench", "fleet", *paths, *limits, *driver_arguments)
            samples = [sample for sample in read_records(samples_file) if sample["operation"] == "narrow_ack"]
        print(f"{rate}/s:", end="")
        print_results(report, samples, options.seconds)
        has_failed_call = any(sample["status"] == "failed" for sample in samples)
        is_met &= not (has_failed_call or report["dropped_vm_seconds"] or report["promise_violations"])
    return is_met
