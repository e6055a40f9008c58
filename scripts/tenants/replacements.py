"""Replacements of a policy with 20,000 rules on many hosts: their own duration, and their effect on other changes."""

import argparse
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from fleet.common import Record, connect_to_leader, read_records, run_json, write_records
from testbed.dev_cluster import ApiConnection, start_dev_cluster

from .loads import encode_policy, generate_rules
from .neighbors import compute_p99

RULE_COUNT = 20_000
POLICY = "heavy.main"
REPLACEMENT_COUNT = 9
REPLACEMENT_PAUSE_S = 0.5
FIRST_REPLACEMENT_MS, REPLACEMENT_INTERVAL_MS = 3_000, 6_000
DURATION_FACTOR, P99_FACTOR = 1.25, 3


def time_replacements(binary: Path, host_count: int) -> float:
    """Returns the median in milliseconds, for a policy with one VM on each host."""
    with start_dev_cluster(binary, "--hosts", str(host_count), is_quiet=True) as cluster:
        api = connect_to_leader(cluster)
        tenant_api = ApiConnection(cluster, cluster.find_leader_url(), api.create_tenant_token("heavy"))
        tenant_api.call("PUT", f"/v1/policies/{POLICY}", {"rules": []})
        api.call("POST", "/v1/bulk", {"vms": list_heavy_vms(host_count)})
        durations_ms = []
        for seed in range(REPLACEMENT_COUNT + 1):
            body = encode_policy(RULE_COUNT, seed, "ipv4")
            time.sleep(REPLACEMENT_PAUSE_S)
            start_time = time.monotonic()
            tenant_api.call("PUT", f"/v1/policies/{POLICY}", body)
            durations_ms.append((time.monotonic() - start_time) * 1000)
        # The first write replaces no rule.
        return statistics.median(durations_ms[1:])


def list_heavy_vms(host_count: int) -> list[Record]:
    return [
        {"id": f"heavy-{index}", "tenant": "heavy", "policies": [POLICY], "host": f"host-{index}"}
        for index in range(host_count)
    ]


def measure_author(binary: Path, arguments: list[str]) -> bool:
    """Times the replacement for its author, in turn with another release."""
    parser = argparse.ArgumentParser(prog="author", description=measure_author.__doc__)
    parser.add_argument("--baseline", type=Path, required=True, help="the other release's binary")
    parser.add_argument("--hosts", type=int, nargs="+", default=[1, 1000], help="the numbers of the policy's hosts")
    options = parser.parse_args(arguments)
    is_met = True
    for host_count in options.hosts:
        baseline_ms, own_ms = (time_replacements(path, host_count) for path in (options.baseline.resolve(), binary))
        ratio = own_ms / baseline_ms
        is_met &= ratio <= DURATION_FACTOR
        mark = "!" * (ratio > DURATION_FACTOR)
        print(f"{host_count} hosts: median {own_ms:.0f} ms, baseline {baseline_ms:.0f}, ratio {ratio:.2f}{mark}")
    return is_met


def add_replacements(workload: Path, host_count: int, seconds: int) -> None:
    policy = {"id": POLICY, "rules": generate_rules(RULE_COUNT, 0, "ipv4")}
    times_ms = range(FIRST_REPLACEMENT_MS, seconds * 1000 - FIRST_REPLACEMENT_MS + 1, REPLACEMENT_INTERVAL_MS)
    replacements = [
        {"id": f"heavy-{time_ms}", "time_ms": time_ms, "label": "heavy", "type": "replace_policy", "policy": POLICY}
        | {"rules": generate_rules(RULE_COUNT, time_ms, "ipv4")}
        for time_ms in times_ms
    ]
    events = sorted(read_records(workload / "events.jsonl") + replacements, key=lambda event: event["time_ms"])
    write_records(workload / "events.jsonl", events)
    write_records(workload / "policies.jsonl", [*read_records(workload / "policies.jsonl"), policy])
    write_records(workload / "vms.jsonl", read_records(workload / "vms.jsonl") + list_heavy_vms(host_count))


def measure_fleet(binary: Path, arguments: list[str]) -> bool:
    """Times narrow changes in the second after each replacement's request, after its answer, and otherwise."""
    parser = argparse.ArgumentParser(prog="fleet", description=measure_fleet.__doc__)
    parser.add_argument("--hosts", type=int, default=3000)
    parser.add_argument("--policy-hosts", type=int, default=1000, help="the number of hosts of the replaced policy")
    parser.add_argument("--seconds", type=int, default=36)
    parser.add_argument("--traces", type=int, default=0, help="print the Server-Timing of this many slowest changes")
    options = parser.parse_args(arguments)
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        workload, samples_file = Path(parent, "workload"), Path(parent, "samples.jsonl")
        scenario = ["--scenario", "production", "--edits-only", "--hosts", str(options.hosts)]
        command = ["bench", "fleet", *scenario, "--duration", str(options.seconds), "--write-workload"]
        subprocess.run([binary, *command, workload], check=True)
        add_replacements(workload, options.policy_hosts, options.seconds)
        report = run_json(binary, "bench", "fleet", "--workload", workload, "--samples", samples_file)
        samples = read_records(samples_file)
    spans = [(s["time_ms"], s["time_ms"] + s["latency_ms"]) for s in samples if s["label"] == "heavy"]
    narrow = [sample for sample in samples if sample["operation"] == "narrow_ack" and sample["label"] != "heavy"]

    def select_samples(windows: list[tuple[float, float]]) -> list[Record]:
        return [sample for sample in narrow if any(start <= sample["time_ms"] < end for start, end in windows)]

    affected = select_samples([(start, end + 1000) for start, end in spans])
    affected_events = {sample["event"] for sample in affected}
    usual_ms = compute_p99(sample["latency_ms"] for sample in narrow if sample["event"] not in affected_events)
    windows = {
        "the second after the request": [(start, start + 1000) for start, _ in spans],
        "the second after the answer": [(end, end + 1000) for _, end in spans],
    }
    p99s_ms = {title: compute_p99(s["latency_ms"] for s in select_samples(window)) for title, window in windows.items()}
    print(f"narrow p99: usual {usual_ms:.1f} ms", end="")
    for title, p99_ms in p99s_ms.items():
        print(f"; {title} {p99_ms:.1f}" + "!" * (p99_ms > P99_FACTOR * usual_ms), end="")
    faults = [report[name] for name in ("failed_operations", "promise_violations", "dropped_vm_seconds")]
    median_ms = statistics.median(end - start for start, end in spans)
    print(f"\nreplacement: median {median_ms:.0f} ms; failures, violations, dropped VM-seconds: {faults}")
    for sample in sorted(affected, key=lambda sample: -sample["latency_ms"])[: options.traces]:
        print(f"    at {sample['time_ms']:.0f} ms: {sample['latency_ms']:.1f} ms; {sample['server_timing']}")
    return max(p99s_ms.values()) <= P99_FACTOR * usual_ms and not any(faults)
