#!/usr/bin/env python3
"""Trigger: `host remove` names a cordoned host whose agent runs and renews its lease, while the leader has just crashed.
Expected: 409 `host-live` (docs/api.md), and the cordon persists (docs/operations.md).
Got: the new leader removes the host. It rejoins at once without its cordon, and accepts a placement.
Control: the same command without a leader change.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

ATTEMPT_COUNT = 12


def check_removal():
    with Cluster(relay_count=2, host_count=1, witness_count=3, settle_seconds=1) as cluster:
        cluster.run_client("host", "cordon", "host-0")
        for attempt in range(ATTEMPT_COUNT):
            leader = cluster.get_status()["leader"]
            if not IS_CONTROL:
                cluster.stop_nodes(leader)
            result = cluster.run_cli("host", "remove", "host-0")
            print(f"attempt {attempt}: exit code {result.returncode} {result.stdout.strip()} {result.stderr.strip()}")
            if not IS_CONTROL:
                cluster.start_nodes(leader)
            cluster.wait_until_ready()
            if result.returncode == 0:
                host = cluster.call_api("GET", "/v1/hosts/host-0")
                cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})
                status = cluster.send_request("POST", "/v1/vms/web/place", {"host": "host-0"})[0]
                return [
                    f"a running host was removed; it is {host['state']} again with is_cordoned={host['is_cordoned']}, "
                    f"and a placement on it returns {status}"
                ]
        return []


run_case(check_removal)
