"""`GET /v1/changes/{revision}` answers `enforced` for a write that every voter's disk has lost.

Trigger: a revocation is committed with `?wait=false` while its host is down. Every voter then returns with a disk from before
it. No node holds a lost entry, so the store serves again, and gives the revision to another entry.
Expected: 410 for the revision, since the revoked rule is in force.
Got: 200 `enforced`.
`--control` restores a backup instead, after which the revision gets 410.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes("host-0")
        backup = cluster.take_backup("backup")
        for store in cluster.stores:
            cluster.call_api("GET", "/v1/vms/web", store=store)
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        status, change = cluster.send_request("PUT", "/v1/policies/acme.web?wait=false", {"rules": []})
        require(status == 202, f"the revocation got {status}: {change}")
        if IS_CONTROL:
            cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        else:
            cluster.stop_nodes(*cluster.stores)
            cluster.clear_runtime_directories(*cluster.stores)
            for store, image in images.items():
                cluster.replace_disk(store, image)
            cluster.start_nodes(*cluster.stores)
        cluster.start_nodes("host-0")
        require(wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 60) is not None, "the gate is closed")
        cluster.wait_until_ready()
        status, reply = cluster.send_request("GET", f"/v1/changes/{change['revision']}")
        return status != 410, f"the revoked rule is in force, and its revocation's revision gets {status}: {reply}"


run_case(check_promise)
