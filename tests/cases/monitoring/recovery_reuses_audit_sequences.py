"""After every voter's disk rolls back, audit sequences are issued again, and an exporter misses later writes without a warning.

Trigger: an exporter reads the trail through three writes that no host sees. Every voter returns with a disk from before them.
An operator token is created, and a policy is opened. The exporter resumes with `audit list --after N --fail-on-gap`.
Expected: it prints both writes, or fails for the gap.
Got: it exits with 0, and prints neither.
`--control` loses the same writes in a restore.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        backup = cluster.take_backup("backup")
        for store in cluster.stores:
            cluster.call_api("GET", "/v1/vms/web", store=store)
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        for index in range(3):
            cluster.call_api("PUT", f"/v1/policies/acme.unused-{index}", {"rules": []})
        cursor = cluster.call_api("GET", "/v1/audit")["next"]
        if IS_CONTROL:
            cluster.restore_backup(backup, "--confirm-stopped", "--resume-with-old-rules")
        else:
            cluster.stop_nodes(*cluster.stores)
            cluster.clear_runtime_directories(*cluster.stores)
            for store, image in images.items():
                cluster.replace_disk(store, image)
            cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        cluster.create_token("second-operator", "operator")
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"add": [build_rule("ssh", 22)]})
        require(cluster.is_forwarded("host-0", "web", 22), "the new rule is not in force")
        result = cluster.run_cli("audit", "list", "--after", cursor, "--fail-on-gap", "--json")
        has_gap_error = "dropped" in result.stderr
        require(result.returncode == 0 or has_gap_error, f"audit list failed: {result.stderr}")
        paths = [json.loads(line)["path"] for line in result.stdout.splitlines()]
        has_bug = not has_gap_error and not {"/v1/tokens", "/v1/policies/acme.web"} <= set(paths)
        return has_bug, f"--after {cursor} exited with {result.returncode}, printed {paths}; stderr: {result.stderr!r}"


run_case(check_promise)
