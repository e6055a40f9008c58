"""After a restore, a superseded placement that is repeated with `wait=false` is reported as enforced.

Trigger: a placement on a stopped host is superseded by one on another host. The store is restored from a later backup. The
caller repeats the first request with its key and `wait=false`, and waits on `/v1/changes`.
Expected (docs/api.md: the outcome is unknown "for a write from before a restore"): 409 or 410.
Got: 202 with the restore's revision, for which `/v1/changes` answers 200 `enforced`. That gate never opened.
`--control` does not restore.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(
        relay_count=0, host_count=2, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [build_rule("service", 1000)]})
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": ["acme.web"]})

        def place_vm():
            headers = {"Idempotency-Key": "first-placement"}
            return cluster.send_request("POST", "/v1/vms/web/place?wait=false", {"host": "host-1"}, headers=headers)

        cluster.stop_nodes("host-1")
        status, change = place_vm()
        require(status == 202, f"the first placement got {status}: {change}")
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0", "expected_epoch": change["epoch"]})
        cluster.start_nodes("host-1")
        cluster.wait_until_ready()
        if not IS_CONTROL:
            cluster.restore_backup(cluster.take_backup("backup"), "--confirm-stopped", "--resume-with-old-rules")
            cluster.wait_until_ready()
        status, reply = place_vm()
        if status == 202:
            status, reply = cluster.send_request("GET", f"/v1/changes/{reply['revision']}")
        require(not cluster.is_forwarded("host-1", "web", 1000), "host-1 forwards")
        return status == 200, f"the placement on host-1, whose gate never opened, ends with {status}: {reply}"


run_case(check_promise)
