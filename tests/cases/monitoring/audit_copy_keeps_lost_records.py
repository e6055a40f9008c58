"""After every voter's disk rolls back, an exporter's copy has writes that the store has lost, and the exporter gets no gap.

Trigger: an exporter reads the trail through three writes that no host sees. Every voter returns with a disk from before them.
Expected: `audit list --after N --fail-on-gap` exits with 1.
Got: it exits with 0.
`--control` keeps the disks, and requires 0.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        for index in range(3):
            cluster.call_api("PUT", f"/v1/policies/acme.unused-{index}", {"rules": []})
        cursor = cluster.call_api("GET", "/v1/audit")["next"]
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if not IS_CONTROL:
            for store, image in images.items():
                cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        status, _ = cluster.send_request("GET", "/v1/policies/acme.unused-0")
        require(status == (200 if IS_CONTROL else 404), f"the first write's policy gets {status}")
        result = cluster.run_cli("audit", "list", "--after", cursor, "--fail-on-gap")
        has_gap = result.returncode == 1 and "dropped" in result.stderr
        require(result.returncode == 0 or has_gap, f"audit list failed: {result.stderr}")
        return has_gap == IS_CONTROL, f"--after {cursor} exited with {result.returncode}: {result.stderr!r}"


run_case(check_promise)
