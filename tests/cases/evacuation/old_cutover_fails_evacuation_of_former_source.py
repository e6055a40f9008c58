#!/usr/bin/env python3
"""A healthy, empty host cannot be evacuated, because a VM that left it earlier is on a host that has since died.

Trigger: a VM migrates from host-0 to host-1 while the link between them drops packets, so its handoff is not confirmed. The
cutover returns 200, and host-1 forwards the VM. Later host-1 dies, the store elects another leader, and the operator
evacuates host-0.
Expected: exit code 0, since host-0 has no VM and the migration was complete.
Got: each `host evacuate host-0` fails with "its gate is not open on host-1".
--control: the link has no fault.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0, host_count=3) as cluster:

        def get_host(host):
            return cluster.call_api("GET", f"/v1/hosts/{host}")

        cluster.create_vm("web", "host-0", [build_rule("service", VM_PORT)])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        for description, predicate in [
            ("host-1 forwards the VM", lambda: cluster.is_forwarded("host-1", "web", VM_PORT)),
            ("host-0 has no VM", lambda: get_host("host-0")["vm_count"] == 0),
        ]:
            require(wait_until(predicate, 20) is not None, f"timed out until {description}")
        cluster.run_client("host", "evacuate", "host-0", "--hook", "/bin/true")
        cluster.run_client("host", "uncordon", "host-0")
        cluster.stop_nodes("host-1")
        # A leader keeps the last report of a dead host, which shows the open gate.
        leader = cluster.get_status()["leader"]
        cluster.stop_nodes(leader)
        cluster.start_nodes(leader)
        require(wait_until(cluster.get_status, 30) is not None, "no leader was elected")
        require(wait_until(lambda: get_host("host-1")["state"] != "live", 30) is not None, "host-1 is still live")
        require(wait_until(lambda: get_host("host-0")["state"] == "live", 30) is not None, "host-0 is not live")
        exit_codes = []
        for _ in range(2):
            result = cluster.run_client(
                "host", "evacuate", "host-0", "--hook", "/bin/true", "--timeout-ms", 3000, check=False
            )
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            require(
                not result.returncode or "gate is not open" in result.stderr, "the command failed for another reason"
            )
            exit_codes.append(result.returncode)
        return [f"two evacuations of the empty host-0 exited with {exit_codes}"] if all(exit_codes) else []


run_case(list_violations)
