"""The production scenario while some agents share one overloaded core."""

import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

from .common import run_json
from .storm import format_outcome

SCENARIO = ["--scenario", "production", "--hosts", "200", "--duration", "35", "--changes-per-second", "100"]
SLOW_HOST_COUNT = 80
SPINNER_COUNT = 2
LOWEST_PRIORITY = 19


def restrict_agents(cluster: Path, cpu: int) -> None:
    """Leaves each of the first agents about 0.5% of `cpu`, which is less than the scenario needs."""
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    for agent in [node for node in nodes if node["role"] == "agent"][:SLOW_HOST_COUNT]:
        for thread in map(int, os.listdir(f"/proc/{agent['pid']}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, {cpu})
                os.setpriority(os.PRIO_PROCESS, thread, LOWEST_PRIORITY)


def measure_slow_machine(binary: Path, arguments: list[str]) -> None:
    """Starves two racks of CPU time, from the cold start on. Arguments go to `bench fleet`."""
    cpu = max(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent, contextlib.ExitStack() as spinners:
        cluster = Path(parent, "cluster")
        for _ in range(SPINNER_COUNT):
            spinner = spinners.enter_context(subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"]))
            spinners.callback(spinner.kill)
            os.sched_setaffinity(spinner.pid, {cpu})
        options: list[str | Path] = [*SCENARIO, "--dir", cluster, *arguments]
        report = run_json(binary, "bench", "fleet", *options, on_load_start=lambda: restrict_agents(cluster, cpu))
    for name in ("load_drops", "drops"):
        print(f"{name}: {report[name]['host_count']} hosts, {report[name]['vm_seconds_by_cause']}")
    probation_count = report["load_probation_host_count"] + report["probation_host_count"]
    print(f"narrow p99 {report['narrow_ack_ms']['p99']:.0f}; on probation {probation_count};", format_outcome(report))
