"""After every voter's disk rolls back, an exporter's copy has writes that the store has lost, and the exporter gets no gap.

Trigger: an exporter reads the trail through three writes that no host sees. Every voter returns with a disk from before them.
Expected: `audit list --after N --fail-on-gap` exits with 1.
Got: it exits with 0.
`--control` keeps the disks, and requires 0.
"""

from api_driver import require, run_script
from fault_driver import build_rule
from operator_driver import OperatorCluster


def check_promise(is_control):
    with OperatorCluster(relay_count=0, host_count=1, witness_count=0) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        for index in range(3):
            cluster.call_api("PUT", f"/v1/policies/acme.unused-{index}", {"rules": []})
        cursor = cluster.call_api("GET", "/v1/audit")["next"]
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if not is_control:
            for store, image in images.items():
                cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        status, _ = cluster.send_request("GET", "/v1/policies/acme.unused-0")
        require(status == (200 if is_control else 404), f"the first write's policy gets {status}")
        result = cluster.run_cli("audit", "list", "--after", cursor, "--fail-on-gap")
        has_gap = result.returncode == 1 and "dropped" in result.stderr
        require(result.returncode == 0 or has_gap, f"audit list failed: {result.stderr}")
        return has_gap == is_control, f"--after {cursor} exited with {result.returncode}: {result.stderr!r}"


run_script(check_promise)
