"""Small changes, staging and traffic beside heavy tenants."""

import argparse
import collections
import itertools
import json
import multiprocessing
import random
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fleet.common import connect_to_leader
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition
from testbed.probes import FORWARDED, INGRESS, ProbeClient

from .loads import BASE_RULE, CASES, LOADS, PROBED_PORT, Request, Tenant, encode_json, encode_policy, generate_rules

SHARED_HOST = "host-0"
OPERATOR_POLICY = "operator-base"
ORDINARY_RULE_COUNT = 800
# Each of them sends a share of a tenant's changes, so that one slow change does not delay the next.
CONNECTION_COUNT = 4
CHANGES_PER_SECOND = 100
OPERATOR_CHANGES_PER_SECOND = 20
STAGINGS_PER_SECOND = 10
PROBES_PER_SECOND = 500
REFUSAL_DELAY_S = 0.01
START_DELAY_S = 0.5
RESTART_CASES = ["idle", "replace-20k", "edit-500", "attach-100k", "six-mixed"]
P99_FACTOR, P99_FLOOR_MS, STAGING_LIMIT_MS, OPERATOR_LIMIT_MS = 2, 15, 50, 250


@dataclass(frozen=True)
class Sample:
    start_s: float
    latency_ms: float
    # A response's status, or a probe's verdict.
    status: int
    # The `Server-Timing` header, or the reason for a refusal.
    detail: str = ""


@dataclass(frozen=True)
class Period:
    start_time: float
    end_time: float

    def wait_for_events(self, rate: float) -> Iterator[float]:
        """Yields each event's scheduled time, once that has come."""
        for index in range(round((self.end_time - self.start_time) * rate)):
            scheduled_time = self.start_time + (index + random.random()) / rate
            time.sleep(max(0.0, scheduled_time - time.monotonic()))
            yield scheduled_time


Task = Callable[[Period], list[Sample]]
# Forked processes inherit the tasks, which hold generators and cannot be pickled.
TASKS: list[tuple[str, Task]] = []


def send_request(api: ApiConnection, request: Request, period: Period, start_time: float) -> tuple[Sample, bytes]:
    status, content = api.send(*request)
    latency_ms = (time.monotonic() - start_time) * 1000
    check_condition(status in (200, 429), f"{request[:2]} returned {status}: {content[:300]!r}")
    detail = api.server_timing if status == 200 else json.loads(content)["detail"]
    return Sample(start_time - period.start_time, latency_ms, status, detail), content


def send_changes(api: ApiConnection, policy: str, family: str, index: int, rate: float, period: Period) -> list[Sample]:
    """Replaces the rule at `index` again and again. A latency counts from the change's scheduled time."""
    api.send("GET", "/healthz")
    rule = generate_rules(1, index, family, index)[0]
    samples = []
    for priority, scheduled_time in enumerate(period.wait_for_events(rate), 1):
        body = encode_json({"remove": [rule["id"]], "add": [rule | {"priority": priority}]})
        sample, _ = send_request(api, ("PATCH", f"/v1/policies/{policy}", body), period, scheduled_time)
        check_condition(sample.status == 200, f"a change of {policy} was refused: {sample.detail}")
        samples.append(sample)
    return samples


def stage_migrations(api: ApiConnection, vm: str, period: Period) -> list[Sample]:
    """Each migration is aborted, so the shared host fetches and indexes the VM's rules every time."""
    api.send("GET", "/healthz")
    request = ("POST", f"/v1/vms/{vm}/migration", encode_json({"target": SHARED_HOST}))
    samples = []
    for _ in period.wait_for_events(STAGINGS_PER_SECOND):
        sample, content = send_request(api, request, period, time.monotonic())
        api.call("POST", f"/v1/vms/{vm}/migration/abort", {"epoch": json.loads(content)["epoch"]})
        samples.append(sample)
    return samples


def send_probes(cluster: DevCluster, vms: list[str], period: Period) -> list[Sample]:
    client = ProbeClient(cluster.probe_addresses)
    return [
        Sample(
            start - period.start_time, 0, client.send_datagram(SHARED_HOST, vm, INGRESS, 40_000, PROBED_PORT).verdict
        )
        for start, vm in zip(period.wait_for_events(PROBES_PER_SECOND), itertools.cycle(vms))
    ]


def send_load(api: ApiConnection, requests: Iterator[Request], period: Period) -> list[Sample]:
    """Repeats a refused request without regard to `Retry-After`."""
    time.sleep(max(0.0, period.start_time - time.monotonic()))
    samples, request = [], next(requests)
    while time.monotonic() < period.end_time:
        samples.append(send_request(api, request, period, time.monotonic())[0])
        if samples[-1].status == 200:
            request = next(requests)
        else:
            time.sleep(REFUSAL_DELAY_S)
    return samples


def restart_agent(binary: Path, cluster: DevCluster, period: Period) -> list[Sample]:
    directory = next(node["data_directory"] for node in cluster.read_nodes("agent") if node["id"] == SHARED_HOST)
    time.sleep(max(0.0, (period.start_time + period.end_time) / 2 - time.monotonic()))
    start_time = time.monotonic()
    subprocess.run([binary, "local", "restart", "--data-directory", directory], check=True, stdout=subprocess.DEVNULL)
    return [Sample(start_time - period.start_time, (time.monotonic() - start_time) * 1000, 200)]


def create_tenant(api: ApiConnection, name: str, family: str, host: str) -> Tenant:
    api.call("PUT", f"/v1/policies/{name}.base", {"rules": [BASE_RULE]})
    api.call("PUT", f"/v1/policies/{name}.main", encode_policy(ORDINARY_RULE_COUNT, 0, family))
    operator_policies = [OPERATOR_POLICY] if host == SHARED_HOST else []
    vm = {"id": name, "tenant": name, "policies": [f"{name}.base", f"{name}.main"], "host": host}
    api.call("POST", "/v1/bulk", {"vms": [vm | {"operator_policies": operator_policies}]})
    return Tenant(name, api.create_tenant_token(name), family)


def create_tasks(cluster: DevCluster, case: str, family: str) -> list[tuple[str, Task]]:
    api = connect_to_leader(cluster)
    connect = partial(ApiConnection, cluster, cluster.find_leader_url())
    api.call("PUT", f"/v1/policies/{OPERATOR_POLICY}", {"rules": generate_rules(CONNECTION_COUNT, 0, family)})
    same, other = create_tenant(api, "same", family, SHARED_HOST), create_tenant(api, "other", family, "host-1")
    writers = [
        ("same", "same.main", same.token, CHANGES_PER_SECOND),
        ("other", "other.main", other.token, CHANGES_PER_SECOND),
        ("operator", OPERATOR_POLICY, cluster.token, OPERATOR_CHANGES_PER_SECOND),
    ]
    tasks: list[tuple[str, Task]] = [
        (name, partial(send_changes, connect(token), policy, family, index, rate / CONNECTION_COUNT))
        for name, policy, token, rate in writers
        for index in range(CONNECTION_COUNT)
    ]
    mover = create_tenant(api, "mover", family, "host-2")
    tasks.append(("staging", partial(stage_migrations, connect(cluster.token), mover.id)))
    probed_vms = [same.id]
    for index, load in enumerate(CASES[case]):
        tenant = create_tenant(api, f"heavy-{index}", family, SHARED_HOST)
        senders = LOADS[load](connect(cluster.token), tenant)
        tasks += [("heavy", partial(send_load, connect(tenant.token), requests)) for requests in senders]
        probed_vms.append(tenant.id)
    return [*tasks, ("probes", partial(send_probes, cluster, probed_vms))]


def run_task(index: int, period: Period) -> list[Sample]:
    random.seed(index)
    return TASKS[index][1](period)


def run_case(binary: Path, case: str, family: str, should_restart: bool, seconds: int) -> dict[str, list[Sample]]:
    """Returns the samples of each kind of task, from a new cluster."""
    with start_dev_cluster(binary, "--hosts", "4", is_quiet=True) as cluster:
        TASKS[:] = create_tasks(cluster, case, family)
        if should_restart:
            TASKS.append(("restart", partial(restart_agent, binary, cluster)))
        with ProcessPoolExecutor(len(TASKS), multiprocessing.get_context("fork")) as pool:
            # The first call forks every process.
            start_time = pool.submit(time.monotonic).result() + START_DELAY_S
            results = pool.map(run_task, range(len(TASKS)), itertools.repeat(Period(start_time, start_time + seconds)))
            samples = collections.defaultdict[str, list[Sample]](list)
            for (name, _), result in zip(TASKS, results, strict=True):
                samples[name] += result
        return samples


def compute_p99(values: Iterable[float]) -> float:
    return statistics.quantiles(values, n=100)[-1]


def compute_figures(samples: dict[str, list[Sample]]) -> list[float]:
    """Returns the figures in the order of the table's header."""
    latencies = {name: [sample.latency_ms for sample in samples[name]] for name in samples}
    return [
        *(compute_p99(latencies[name]) for name in ("same", "other")),
        *(max(latencies[name]) for name in ("staging", "operator")),
        sum(sample.status != FORWARDED for sample in samples["probes"]),
        sum(sample.status == 200 for sample in samples["heavy"]),
    ]


def print_traces(samples: dict[str, list[Sample]], count: int) -> None:
    for name in ("same", "other", "staging", "operator", "restart"):
        for sample in sorted(samples[name], key=lambda sample: -sample.latency_ms)[:count]:
            print(f"    {name} at {sample.start_s:.2f} s: {sample.latency_ms:.1f} ms; {sample.detail}")
    for detail, refusal_count in collections.Counter(s.detail for s in samples["heavy"] if s.status == 429).items():
        print(f"    {refusal_count} refusals: {detail}")


def measure_neighbors(binary: Path, arguments: list[str]) -> bool:
    """Times one-rule changes, staging and an operator's changes, and probes traffic, beside each heavy load."""
    parser = argparse.ArgumentParser(prog="neighbors", description=measure_neighbors.__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="`idle` is always included")
    parser.add_argument("--families", nargs="+", choices=["ipv4", "ipv6"], default=["ipv4", "ipv6"])
    parser.add_argument("--restart", nargs="+", choices=["no", "yes"], default=["no", "yes"], help="of the agent")
    parser.add_argument("--seconds", type=int, default=6, help="the duration of each case")
    parser.add_argument("--traces", type=int, default=0, help="print the Server-Timing of this many slowest calls")
    options = parser.parse_args(arguments)
    print("case: p99 ms on the same host, on another; max ms of staging, of the operator; drops; heavy requests")
    is_met = True
    for family, restart in itertools.product(options.families, options.restart):
        print(family + ", with a restart" * (restart == "yes"))
        limits: list[float] = []
        for case in dict.fromkeys(["idle", *options.cases]):
            if restart == "yes" and case not in RESTART_CASES:
                continue
            samples = run_case(binary, case, family, restart == "yes", options.seconds)
            figures = compute_figures(samples)
            p99_limits = [max(P99_FLOOR_MS, P99_FACTOR * control) for control in figures[:2]]
            limits = limits or [*p99_limits, STAGING_LIMIT_MS, OPERATOR_LIMIT_MS, 0, float("inf")]
            marks = ["!" * (figure > limit) for figure, limit in zip(figures, limits, strict=True)]
            texts = [f"{figure:.1f}" for figure in figures[:2]] + [f"{figure:.0f}" for figure in figures[2:]]
            print(f" {case}:", *map(str.__add__, texts, marks), flush=True)
            if options.traces:
                print_traces(samples, options.traces)
            is_met &= not any(marks)
    return is_met
