#!/usr/bin/env python3
"""A VM whose connection table encodes to over 64 MiB can never be migrated (docs/api.md, Connections).

Trigger: both agents run with `--max-connections 2000000`, as docs/troubleshooting.md advises for `table_full`. The VM has
1,500,000 IPv6 connections. Prepare its migration. There is no fault.
Expected: 200, and after the cutover the target has the connections.
Got: 504. The source queues the whole table at once, exceeds the link's queue limit, closes the link, and repeats that.
Control: 1,300,000 connections.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.load import OUTAGE_RETRIES, LoadCluster, count_connections, open_connections
from driver.rules import TRACKED_RULE

AGENT_ARGUMENTS = ["--agent-argument=--max-connections=2000000", "--agent-argument=--tcp-handshake-timeout-seconds=600"]


def check_promise():
    connection_count = 1_300_000 if IS_CONTROL else 1_500_000
    with LoadCluster(*AGENT_ARGUMENTS, retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.create_tenant("acme", ["host-0"], [TRACKED_RULE])
        open_connections(cluster, "host-0", "acme-0", connection_count)
        source_count = count_connections(cluster, "acme-0")
        require(source_count >= connection_count * 0.99, f"the source tracks only {source_count} connections")
        status, seconds, reply = cluster.time_request(
            "POST", "/v1/vms/acme-0/migration?timeout_ms=20000", {"target": "host-1"}
        )
        if status != 200:
            print(reply.decode(), cluster.read_log("host-0").splitlines()[-1], sep="\n")
            return True, f"preparing a VM with {source_count} connections returned {status} after {seconds} s"
        cluster.call_api("POST", "/v1/vms/acme-0/migration/cutover", {"epoch": json.loads(reply)["epoch"]})
        target_count = count_connections(cluster, "acme-0")
        return (
            target_count < source_count,
            f"prepared in {seconds} s; the target has {target_count} of {source_count} connections",
        )


run_case(check_promise)
