"""Migrations of one large VM on a quiet fleet."""

import random
import tempfile
import time
from pathlib import Path

from testbed.cluster import create_rule
from testbed.dev_cluster import ApiConnection, start_dev_cluster

from .common import (
    Record,
    connect_to_leader,
    create_vm,
    format_percentiles,
    generate_rules,
    list_nodes,
    measure_wait,
    run_json,
)

MIGRATION_COUNT = 100
# The first range spans one interval of the staged copy, so that a cutover falls at any point of it.
PRECOPY_RANGES_S = {"after a pre-copy": (0.2, 0.3), "directly after staging": (0.0, 0.0)}


def measure_staging(binary: Path, arguments: list[str]) -> None:
    """Stages a 20,000-rule VM on 100 hosts in turn, none of which has its rules. Arguments go to `dev up`."""
    with tempfile.TemporaryDirectory(prefix="epochwall-") as parent:
        rules = generate_rules(binary, Path(parent, "rules"), 20_000)
    with start_dev_cluster(binary, "--hosts", str(MIGRATION_COUNT + 1), *arguments) as cluster:
        api, latencies_ms = connect_to_leader(cluster), []
        api.call("PUT", "/v1/policies/t.large", {"rules": rules})
        create_vm(api, "vm", "t.large", "host-0")
        for index in range(1, MIGRATION_COUNT + 1):
            start_time = time.monotonic()
            epoch = api.call("POST", "/v1/vms/vm/migration", {"target": f"host-{index}"})["epoch"]
            latencies_ms.append((time.monotonic() - start_time) * 1000)
            api.call("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        print(f"staging {len(rules)} rules: {format_percentiles(latencies_ms)} ms")


def measure_gap(binary: Path, arguments: list[str]) -> None:
    """Migrates a VM under 100,000 packets/s. The first argument is its connection count; the rest go to `dev up`."""
    stream = ["--agent-argument=--synthetic-rate=100000", f"--agent-argument=--synthetic-flows={arguments[0]}"]
    with start_dev_cluster(binary, "--hosts", "2", *stream, *arguments[1:]) as cluster:
        api, generator = connect_to_leader(cluster), random.Random(1)
        rules = [create_rule(direction, direction, "any") for direction in ("ingress", "egress")]
        api.call("PUT", "/v1/policies/t.open", {"rules": rules})
        create_vm(api, "vm", "t.open", "host-0")
        time.sleep(5)
        for name, precopy_range_s in PRECOPY_RANGES_S.items():
            targets = (f"host-{index % 2}" for index in range(1, MIGRATION_COUNT + 1))
            gaps_ms = [measure_cutover(api, target, generator.uniform(*precopy_range_s)) for target in targets]
            data_directory = list_nodes(cluster, "agent")[MIGRATION_COUNT % 2]["data_directory"]
            counters = run_json(binary, "local", "--data-directory", data_directory, "counters", "vm")
            print(f"gap with {counters['connections']} connections, {name}: {format_percentiles(gaps_ms)} ms")


def measure_cutover(api: ApiConnection, target: str, precopy_s: float) -> float:
    """Migrates the VM `vm` to `target`, and returns the gap that the source reports, in milliseconds."""
    epoch = api.call("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
    time.sleep(precopy_s)
    api.call("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})

    def get_cutover() -> Record:
        return api.call("GET", "/v1/vms/vm").get("last_cutover") or {}

    measure_wait("the cutover is reported", lambda: get_cutover().get("epoch") == epoch)
    return float(get_cutover()["gap_us"] / 1000)
