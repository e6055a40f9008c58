#!/usr/bin/env python3
"""A repeated `DELETE /v1/vms/{id}` answers 404 while the first deletion is not yet enforced.

Trigger: host-1, whose VM admits a group, is cut off. A member of that group on host-0 is deleted (504), and the `DELETE` is repeated.
Expected: "A repeated `DELETE` waits for the first one, even without a key" (docs/api.md), and "after a deletion returns, the VM's
connections are cut and its addresses can be reused" (docs/rules.md).
Got: 404 within milliseconds. The first deletion is still `committed`, and host-1 admits the deleted VM's address for the rest of its lease.
The control repeats the `DELETE` with the first one's idempotency key.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import read_clock, wait_until
from driver.workloads import create_group_scenario, is_group_member_admitted


def check_promise():
    with Cluster(relay_count=0) as cluster:
        create_group_scenario(cluster)
        cluster.isolate_nodes("host-1")
        headers = {"Idempotency-Key": "deletion"} if IS_CONTROL else None
        status, first = cluster.send_request("DELETE", "/v1/vms/client?timeout_ms=700", headers=headers)
        require((status, first.get("state")) == (504, "committed"), f"the first DELETE returned {status}: {first}")
        start = read_clock()
        status, reply = cluster.send_request("DELETE", "/v1/vms/client", headers=headers)
        duration = read_clock() - start
        require(status in (200, 404), f"the repeated DELETE returned {status}: {reply}")
        state = cluster.send_request("GET", f"/v1/changes/{first['revision']}?wait=false")[1]["state"]
        is_admitted = is_group_member_admitted(41000)
        source_ports = iter(range(42000, 43000))
        admitted_seconds = (
            wait_until(lambda: not is_group_member_admitted(next(source_ports)), 10) if is_admitted else 0
        )
        return bool(is_admitted), (
            f"the repeat returned {status} after {duration:.3f} s; the first deletion was then {state}; "
            f"host-1 admitted the deleted VM's address for {admitted_seconds:.1f} s"
        )


run_case(check_promise)
