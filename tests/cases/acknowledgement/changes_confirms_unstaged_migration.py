#!/usr/bin/env python3
"""After a 504 from preparing a migration, `GET /v1/changes/{revision}` answers 200 `enforced` although the target is not ready.

Trigger: the link between the two hosts is blocked, so `POST /v1/vms/{id}/migration` gets 504 `committed`. The caller follows
docs/api.md ("wait on `/v1/changes/{revision}`", which "waits like a write"), and cuts over after its 200.
Expected: 200 only once the target has merged the connection table, as for the write itself.
Got: 200 at once. The cutover then loses the VM's tracked connection.
The control leaves the link open.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED


def check_promise():
    with Cluster(relay_count=0) as cluster:
        cluster.create_vm(
            "web", "host-0", [{"id": "outbound", "priority": 1, "direction": "egress", "action": "allow"}]
        )
        require(cluster.send_probe("host-0", "web", 5000, EGRESS)[0] == FORWARDED, "the connection did not open")
        require(cluster.is_forwarded("host-0", "web", 5000), "the reply is dropped before the migration")
        if not IS_CONTROL:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        prepare_status, change = cluster.send_request(
            "POST", "/v1/vms/web/migration?timeout_ms=2000", {"target": "host-1"}
        )
        wait_status, reply = cluster.send_request("GET", f"/v1/changes/{change['revision']}?timeout_ms=2000")
        if wait_status != 200:
            return False, f"preparing returned {prepare_status}, and waiting {wait_status}"
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": change["epoch"]})
        is_tracked = cluster.is_forwarded("host-1", "web", 5000)
        return (
            not is_tracked,
            f"preparing returned {prepare_status}, and waiting {wait_status} {reply}; the connection survived: {is_tracked}",
        )


run_case(check_promise)
