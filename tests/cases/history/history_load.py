"""Runs a multi-tenant load under faults, records every request, reply and probe, and judges the record.

Trigger: tenants, orchestrators and operators with their own tokens write policies, sets, groups, fleet policies and VMs
    (bulk loads, patches, rollbacks, If-Match, pipelining, wait=false, short timeouts, chunked writes, concurrent repeats,
    deletion and recreation, migrations), while nodes are killed, paused, cut off, taken over and restored.
Expected: the record agrees with a sequential model of the API and with promises P1 to P6.
Got: the violations are printed by kind. Kinds that start with `note` do not affect the exit code.

    history_load.py [--seed N] [--duration S] [--faults a,b] [--restore] [--directory D] [--control]
    history_load.py --judge D/history.pickle
"""

import argparse
import asyncio
import pickle

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from tenant_history.faults import ALL_FAULTS
from tenant_history.gaps import read_sessions
from tenant_history.judge import judge_record
from tenant_history.load import Load


def list_violations():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in [
        ("seed", 1),
        ("duration", 60),
        ("hosts", 6),
        ("vms", 20),
        ("lease-ms", 3000),
        ("rate", 1.0),
        ("scale", 1),
        ("flood", 0),
        ("keyless-rate", 0.3),
        ("stores", 3),
        ("relays", 2),
        ("witnesses", 3),
        ("no-wait-weight", 2),
        ("racing-orchestrators", 0),
        ("hedge-rate", 0.1),
        ("faults", ALL_FAULTS),
        ("directory", ""),
        ("judge", ""),
    ]:
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    for flag in ("restore", "control"):
        parser.add_argument(f"--{flag}", action="store_true")
    options = parser.parse_args()
    if options.judge:
        with open(options.judge, "rb") as history_file:
            return judge_record(pickle.load(history_file))
    options.faults = "" if IS_CONTROL else options.faults
    with Cluster(
        store_count=options.stores,
        relay_count=options.relays,
        host_count=options.hosts,
        witness_count=options.witnesses,
        lease_ms=options.lease_ms,
        directory=options.directory or None,
        store_flags=["--snapshot-threshold-bytes", "8000000"],
        has_runtime_directories=True,
    ) as cluster:
        load = Load(cluster, options)
        asyncio.run(load.run_load())
        load.state.record["sessions"] = {
            host: read_sessions(cluster.directory / f"{host}.log") for host in cluster.hosts
        }
        if options.directory:
            with open(cluster.directory / "history.pickle", "wb") as history_file:
                pickle.dump(load.state.record, history_file)
    return judge_record(load.state.record)


run_case(list_violations)
