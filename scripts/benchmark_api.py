#!/usr/bin/env python3
"""Times the client commands on a large store (`commands`), or a tenant's changes beside a flooding tenant (`flood`)."""

import argparse
import json
import multiprocessing
import random
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from functools import partial
from pathlib import Path

from testbed.cluster import Rule, add_binary_option, create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition

HOST_COUNT = 100
VMS_PER_HOST = 20
POLICIES_PER_TENANT = 8
BULK_RULE_COUNT = 100_000
BULK_VM_COUNT = 5_000
REPEAT_COUNT = 5
FLOOD_RATE = 3000
CONNECTION_COUNT = 10
CHANGE_RATE = 100
Results = list[tuple[int, float]]
Sender = Callable[[int, int], Results]


def generate_rules(count: int, seed: int) -> list[Rule]:
    generator = random.Random(seed)
    return [
        create_rule(
            *(f"rule-{index}", "ingress", generator.choice(["tcp", "udp"])),
            priority=generator.randrange(1000),
            source=f"10.{generator.randrange(256)}.{generator.randrange(256)}.0/24",
            destination_ports=str(generator.randrange(1, 65536)),
        )
        for index in range(count)
    ]


def load_store(api: ApiConnection, policy_count: int, vm_count: int) -> None:
    """Policy sizes are log-normal, with a mean near 800 and at most 20,000. Only the first VMs are placed."""
    generator = random.Random(1)
    rules = [json.dumps(rule, separators=(",", ":")) for rule in generate_rules(20_000, 1)]
    tenant_count = policy_count // POLICIES_PER_TENANT
    batch, batch_rule_count, rule_count = list[str](), 0, 0
    for index in range(policy_count):
        size = 20_000 if index == 0 else min(20_000, round(generator.lognormvariate(5.75, 1.4)))
        name = f"tenant-{index // POLICIES_PER_TENANT}.policy-{index % POLICIES_PER_TENANT}"
        batch.append(f'{{"id":"{name}","rules":[{",".join(rules[:size])}]}}')
        batch_rule_count, rule_count = batch_rule_count + size, rule_count + size
        if batch_rule_count >= BULK_RULE_COUNT or index == policy_count - 1:
            api.call("POST", "/v1/bulk", f'{{"policies":[{",".join(batch)}]}}'.encode())
            batch, batch_rule_count = [], 0
    for start in range(0, vm_count, BULK_VM_COUNT):
        vms = []
        for index in range(start, min(start + BULK_VM_COUNT, vm_count)):
            tenant = f"tenant-{index % tenant_count}"
            numbers = range(5) if index == 0 else generator.sample(range(POLICIES_PER_TENANT), generator.randint(1, 5))
            vm = {"id": f"vm-{index}", "tenant": tenant, "policies": [f"{tenant}.policy-{n}" for n in numbers]}
            vms.append(vm | ({"host": f"host-{index % HOST_COUNT}"} if index < HOST_COUNT * VMS_PER_HOST else {}))
        api.call("POST", "/v1/bulk", {"vms": vms})
    print(f"Loaded {policy_count} policies, {rule_count} rules and {vm_count} VMs.")


def write_rule_file(path: Path, rules: list[Rule]) -> None:
    if path.suffix == ".json":
        path.write_text(json.dumps({"rules": rules}))
    elif path.suffix == ".csv":
        path.write_text("\n".join([",".join(rules[0]), *(",".join(map(str, rule.values())) for rule in rules)]))
    else:
        items = ("- " + "\n  ".join(f"{name}: {value}" for name, value in rule.items()) for rule in rules)
        path.write_text("\n".join(["rules:", *items]))


def time_commands(binary: Path, cluster: DevCluster, title: str, commands: list[str], token: str) -> None:
    times_ms = []
    for command in commands:
        start = time.perf_counter()
        environment = {"EPOCHWALL_DIR": ".", "EPOCHWALL_TOKEN": token}
        subprocess.run(
            [binary, *command.split()], cwd=cluster.directory, env=environment, check=True, capture_output=True
        )
        times_ms.append((time.perf_counter() - start) * 1000)
    print(f"{statistics.median(times_ms):7.0f} ms median {max(times_ms):7.0f} ms max  {title}", flush=True)


def measure_commands(binary: Path, policy_count: int, vm_count: int) -> None:
    with start_dev_cluster(binary, "--relays", "0", "--hosts", str(HOST_COUNT)) as cluster:
        api = ApiConnection(cluster, cluster.find_leader_url(), cluster.token)
        load_store(api, policy_count, vm_count)
        tenant_token = api.create_tenant_token("tenant-0")
        explain = "vm explain vm-0 --source 192.0.2.1 --destination 10.0.0.5 --destination-port 22"
        for command in [
            *("cluster status", "host list", "policy list", "policy list --limit 10000", "vm list"),
            *("vm list --limit 10000", "vm list --host host-7", "vm list --migrating"),
            *("vm list --policy tenant-0.policy-0", "vm get vm-0", "token list"),
        ]:
            time_commands(binary, cluster, command, [command] * REPEAT_COUNT, cluster.token)
        for command in ["vm list", "policy list", "policy get tenant-0.policy-0", explain]:
            time_commands(binary, cluster, f"{command} (tenant)", [command] * REPEAT_COUNT, tenant_token)
        for suffix in ["json", "csv", "yaml"]:
            names = [f"rules-{index}.{suffix}" for index in range(REPEAT_COUNT)]
            for name in names:
                write_rule_file(cluster.directory / name, generate_rules(100_000, int.from_bytes(name.encode())))
            commands = [f"policy apply tenant-0.policy-0 {name}" for name in names]
            time_commands(binary, cluster, f"policy apply, 100,000 changed rules, {suffix}", commands, tenant_token)
        time_commands(binary, cluster, "vm explain, 100,000 rules", [explain] * REPEAT_COUNT, tenant_token)
        time_commands(binary, cluster, "cluster backup", ["cluster backup backup"], cluster.token)


def send_changes(cluster: DevCluster, url: str, tenant: str, token: str, rate: int, seconds: int) -> Results:
    """Replaces one rule at a fixed rate. Returns each status, and the milliseconds since the scheduled time."""
    api = ApiConnection(cluster, url, token)
    api.send("GET", "/healthz")
    results, start = [], time.perf_counter() + random.random() / rate
    for index in range(rate * seconds):
        rule = create_rule("rule-0", "ingress", "tcp", priority=random.getrandbits(32))
        body = json.dumps({"remove": ["rule-0"], "add": [rule]}).encode()
        scheduled_time = start + index / rate
        time.sleep(max(0.0, scheduled_time - time.perf_counter()))
        status, _ = api.send("PATCH", f"/v1/policies/{tenant}.web", body)
        results.append((status, (time.perf_counter() - scheduled_time) * 1000))
    return results


def prepare_tenants(cluster: DevCluster, flood_quota: int | None) -> dict[str, Sender]:
    """Gives two tenants an 800-rule policy each, on the same four hosts."""
    url = cluster.find_leader_url()
    api = ApiConnection(cluster, url, cluster.token)
    tokens = {tenant: api.create_tenant_token(tenant) for tenant in ("quiet", "flood")}
    if flood_quota is not None:
        quota = api.call("GET", "/v1/quotas/flood")["quota"]
        api.call("PUT", "/v1/quotas/flood", quota | {"changes_per_second": flood_quota})
    policies = [{"id": f"{tenant}.web", "rules": generate_rules(800, 1)} for tenant in tokens]
    vms = [
        {"id": f"{tenant}-{index}", "tenant": tenant, "policies": [f"{tenant}.web"], "host": f"host-{index}"}
        for tenant in tokens
        for index in range(4)
    ]
    api.call("POST", "/v1/bulk", {"policies": policies, "vms": vms})
    return {tenant: partial(send_changes, cluster, url, tenant, token) for tenant, token in tokens.items()}


def measure_flood(binary: Path, seconds: int, flood_quota: int | None) -> None:
    """Flooding a second cluster shows how much of the slowdown comes from sharing this machine's cores and disk."""
    with (
        start_dev_cluster(binary) as cluster,
        start_dev_cluster(binary) as control_cluster,
        ProcessPoolExecutor(2 * CONNECTION_COUNT, multiprocessing.get_context("spawn")) as pool,
    ):

        def start_senders(sender: Sender, rate: int, duration: int) -> list[Future[Results]]:
            return [pool.submit(sender, rate // CONNECTION_COUNT, duration) for _ in range(CONNECTION_COUNT)]

        tenants = prepare_tenants(cluster, flood_quota)
        control_flood = prepare_tenants(control_cluster, flood_quota)["flood"]
        for title, flood in [("none", None), ("other cluster", control_flood), ("same cluster", tenants["flood"])] * 3:
            floods = start_senders(flood, FLOOD_RATE, seconds + 2) if flood else []
            time.sleep(1.5)
            senders = start_senders(tenants["quiet"], CHANGE_RATE, seconds)
            results = [result for sender in senders for result in sender.result()]
            check_condition(all(status == 200 for status, _ in results), "a change of the quiet tenant failed")
            percentiles = statistics.quantiles([latency for _, latency in results], n=100)
            statuses = dict(Counter(status for flood in floods for status, _ in flood.result()))
            print(
                f"p50 {percentiles[49]:6.2f} ms  p99 {percentiles[98]:6.2f} ms  flood: {title} {statuses}", flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("benchmark", choices=["commands", "flood"])
    parser.add_argument("--policies", type=int, default=40_000)
    parser.add_argument("--vms", type=int, default=600_000)
    parser.add_argument("--seconds", type=int, default=15, help="the duration of each run of `flood`")
    parser.add_argument("--flood-quota", type=int, help="the flooding tenant's changes_per_second")
    arguments = parser.parse_args()
    if arguments.benchmark == "commands":
        measure_commands(arguments.binary, arguments.policies, arguments.vms)
    else:
        measure_flood(arguments.binary, arguments.seconds, arguments.flood_quota)


if __name__ == "__main__":
    main()
